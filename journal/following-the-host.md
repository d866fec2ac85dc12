# Following the host's routes, and leaving a dead port

## The problem

Four set-ups cut a device off or disturbed it, each shown with real daemons on TUN in namespaces. A gateway whose default route moved to a mobile router
kept sending from its fibre's address. A laptop's own probes kept a dead NAT entry alive. Each container that stopped hung up the TCP fallback.
A network with only an HTTP proxy could not be used.

All four are facts about the machine and not about peers, so they are settled behind the `Socket` and `Network` interfaces. The code that chooses
routes sees one port, and a short list of addresses. The price is that the simulator does not run this part, so its tests need root.

| | before | after |
|---|---|---|
| a transfer's gap when the default route moves (24 runs) | over 30 s | 0.05 to 0.3 s |
| its gap when the NAT's entry goes stale (16 runs) | over 30 s | 2.1 to 3.3 s |
| TCP dials while three containers and their bridges come and go | 4 | 0 |
| joining through a proxy | never | 0.7 s |

The tests are in `e2e/paths/hostroute_linux_test.go`. The options below that have no figure were rejected by reasoning, and not built.

## Which source address

A device with an endpoint answered from whichever address a peer had last sent to, for ever. That is needed when the endpoint is a second address.

- *Forget those addresses when a route changes*, as WireGuard does. On the way back from the spare uplink the peer is still sending to the spare's
  address, so its next packet would undo the change.
- *Forget one when the peer is silent.* That breaks a one-way flow from a second address.
- *Also force the interface.* That overrides the host's metrics, and fails where the old route is gone.

What was built asks who called. A peer that only answers what came from the host's own choice of address has chosen nothing, so we go on following the host.
A caller keeps its address while the kernel, asked about that one route, names the interface that the call came by. The first half matters where each
uplink has a routing rule of its own: there the kernel always agrees, and the device would have stayed on the metered link.

## Which port

- *Reopen the one port when nothing at all comes back.* A stale entry belongs to one destination, so one working peer hides it. And a device with
  a forwarded port, or with neighbours that know its port, would lose those in every outage.
- *Send every other packet from another port.* That loses half the packets on a punched path, and they may be orders.

So a copy goes out after the original, and the port changes only if the copy alone is answered. Copies have a budget, since each is a NAT entry.

My first version tried the same spare port for 8 s. When the router was renumbered twice in a row, the port being tried was the one that had just
gone stale, and the second gap was 13.4 s.

## Which changes matter

A list of interface names, such as `docker0` and `veth*`, would be wrong for a member that runs in a container, whose uplink is a veth. The kind of
interface gives only the first guess, and use overrides it. The watcher reads nothing from the kernel's announcements. It lists the interfaces
again and compares, so it cannot drift, and it keeps the smallest receive buffer, so 10,000 new routes are one overflow.

A test then caught one packet from the fibre's address on the spare uplink, in two runs of fifteen. I suspected the reply rule. It was a SYN that the kernel sent again
for a dial begun before the change. Such a dial also holds up the next for 6 s, so dials now start again when the way out changes.

## The proxy

A network that has only a proxy seldom resolves outside names, and everything above the socket deals in addresses. So a name that does not resolve
gets an address from a reserved range, which is turned back into the name for `CONNECT` and is never sent to. There is no direct dial beside the
proxy: whoever set the variable expects it to be obeyed, and `NO_PROXY` lists the exceptions.

## A straggler is no call

With a routing rule for each address, a gateway that failed back stayed on its spare uplink in 2 runs of 8. A packet that arrives at another address than the host would choose counts as a call, and is answered
from there. One that was still on its way to the spare address looked just like that, and the peer's challenge of its old path was then answered. So for 4 s after the host leaves an address, a packet to it is no call.
I found that by reading, and the test then passed 24 runs of 24.
