# Telling the truth

**Problem.** `why` said "can reach" whenever the log allowed a flow and the other daemon answered a ping. It said so with forwarding off, for a
phone that had never connected, and when another machine at home had the address. A lapsed device let programs hang.

## What counts as seeing

| option | outcome |
|---|---|
| Add each known fault to the checks | Never complete: the next firewall is not on the list. |
| Look for the flow in the gate's table | Covers UDP and phones, but a reset counts as an answer there, and it says nothing of now. |
| Have the source's daemon try it, on request | Any member could then scan ports from any other. |
| **Try it from this machine, and otherwise say that it is not known** | Chosen. The list of faults only explains a failure. |

On TUN the try goes through the kernel, as a program's would. Three signals then place the fault. The source address that the kernel picks shows whether the route
leads into the tunnel. The gate's table shows whether the first packet got that far, and whether an answer came back. The other daemon says what it knows.

At first every obstacle that a host reported made the verdict "cannot". But a firewall that has dropped something lately is usually doing its job,
and would have condemned every flow to that machine that could not be tried. It is now a doubt, and the try decides.

An accepted connection is not quite proof either. A port that `--expose` carries accepts first and tries its service afterwards, so the try waits a round trip for a reset.

Every answer still exits with 0, as the first release promised. A closed port is `allowed`, since the mesh did its part.

## Refusing at once

A forged reset is the portable way to fail a connection. But on TUN it is a packet from the removed or unreachable device, to anyone who counts
packets to check a cut-off. So on Linux the refusal is an ICMP error from the name server's address, and a removed device's sockets are
aborted through `SOCK_DESTROY`. ICMP has a second merit: an open connection ignores it, and outlives a short lapse.

Refusing only a device's own programs left half the problem. The leases at a site that is cut off end up to a fifth of their length apart, so for hours a leased laptop
would hang on a lapsed archive. The archive may send nothing through the tunnel, so it says so in a handshake note, and the laptop's daemon refuses on its behalf.

Nothing is refused while a device syncs after a start or a wake, because a dropped SYN is sent again and succeeds. The lab's own client had come to rely on
hanging through a lapse until the renewal. It now tries again, within the same deadline.

In userspace, aborting gVisor's endpoint is not enough. The copy to a slow service is blocked on its other side, and does not notice. So each
connection carries a context that the removal cancels.

## Other users

A world-readable status file would need a directory from the package, and would go stale in a crash. An abstract socket needs neither, though anyone can take its name,
so the client checks who listens. A notice comes from the view alone, and only when the device is refusing connections. The same socket [takes reports and orders](without-root.md).

## Tokens in messages

A token used to run to the end of its paragraph, so a sign-off broke it. Guessing better where prose begins has no end. The token already
ends in a CRC-32, so the reader now takes the shortest start whose checksum matches. A false match has a chance of 1 in 4 billion at each byte, and the
parser then refuses it. A public key has no checksum, so it may be divided only by line breaks and must end at a word's end, or a cut key could borrow from its comment.
