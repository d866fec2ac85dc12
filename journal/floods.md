# A flood that drowns only itself

**Problem.** Orders had [a queue that no flood can fill](order-lane.md). Checks, leases, handshakes and other members' tunnels did not. The kernel drops whatever finds a socket full,
so a flood of ten times a daemon's capacity took nine in ten of everybody's packets.

## Options

| design | verdict |
|---|---|
| read everything, and queue it fairly, as Windows and macOS must | the reader is what is overloaded |
| tickets in checks, as in orders | they come out of the random nonce. With 72 bits left, ten years of one pair's checks repeat a nonce with a chance of 1 in 30,000 |
| drop each sender in the kernel by a probability | it needs an estimate of rates that it hides from itself. Not built |
| an eBPF map of senders | it needs a privilege that userspace mode lacks |
| **a second socket for each queue, and classic BPF that sends heavy senders there** | built. Nothing is estimated or refused: the kernel drops the excess of the second socket, and the two readers take turns |

A census of 128 packets names each source address that sent 8. A relayed packet counts for its origin, so a flood through a hub does not take the hub's own checks along.
If over half come from other addresses than those of 250 known peers, all such addresses are moved together.

## What failed

`BenchmarkOverload` has a server on a tenth of a core, and a stranger who sends it 100,000 packets a second, of every kind. The figures are the share of a nurse's packets that arrived over 24 s, in single runs on a shared machine.

| build | from one port | from 500 |
|---|---|---|
| before | 12% | 3% |
| the spills alone | 10% | 55% |
| their readers give way every 0.3 ms, as the tunnels' reader does. Go had let each run for 10 ms | 40% | 13% |
| a peer stays known while its path is in doubt or relayed, and a wait of 250 ms starts a census before the buffer is full | 54% | 92% |
| no census for 3 s after the last, and none of a queue that empties meanwhile | 97% | 92% |
| the same, but 1 s for the tunnels' queue | 95% | 93% |

The spills worked at once against members and thieves, so I took the design for done. The stranger's case showed two ways for a victim to land in the spill beside the flood.
The first seconds of loss moved her to a relay, where she counted as unknown. And once the flood had been moved, a second census found her among the heaviest of those who were left.
A census at each look also cost an evenly loaded gateway 13% of its tunnels' time, in compiling the same program again.

A lone sender is not moved, since that would reorder a fast transfer. But a thief at 2,000 times the others' rate looks alone in 128 packets, and the nurse got 70%. The census now goes on until it meets a second sender: 99%.

Probes and lookups were at first dropped after 2 s, like checks. On a starved machine a device with 1,000 new tunnels then lost the answers to its lookups, and its searches may repeat only five rounds a second. Its test timed out, so those wait as long as a search lasts.

## What is left

What is lost now is mostly the first second or two, before the census. A flood that forges a known peer's address and port takes that peer's packets of the same kind along, though not its orders.
While all unknown addresses are in a spill, so are phones, new devices, and peers beyond the 250 with links or the latest traffic.
