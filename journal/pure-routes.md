# Routes as a pure core

## The problem

`path` was one object with 194 methods under one lock. It read the clock, drew random numbers, ranged over maps and wrote to sockets wherever it liked, so
the simulator could not run it and no failure replayed. Every packet took that lock, and an order shared a socket buffer with everything else.

## Where to cut

| option | verdict |
|---|---|
| bytes in and out, with a cipher passed in | on paper. The most faithful to simulate, but every key exchange would happen under the lock |
| the core reads counters that the data path writes atomically | on paper. The core needs seven facts about a flow, and each would be recorded in two places |
| **typed packets in, effects out. The data path goes by a snapshot, and shows the core one packet in 50 ms if it is free** | chosen. The core has one way in for a packet, and the simulator simply shows it all of them |

The wire formats did not change, so a mesh can be upgraded a device at a time (`TestKernelMeshIsUpgradedOneDeviceAtATime`). All of `path`'s tests of behaviour passed unchanged on the first run.

**I expected it to come out a third smaller, and it is a fifth larger**: 6,700 lines against 5,600. About 700 are new duties (lanes, the snapshot, NAT64, the reply
address, replays, questions with no route), and about 600 the boundary itself. What went was small: the prober of a dead uplink, pings for splits, three queues of searches, and
resending after a relay forgot its sender. The rest is behaviour that users were promised, such as twins, small MTUs, lying relays and border nodes. Leaving out every one of those would only
have matched the old size, by a count of their lines.

## Lanes

A relay that was full of small packets delayed an order by up to 240 ms, in its socket's buffer. A faster reader only moves the point at which that fills.
So each lane has a socket on the one port, and a classic BPF program sorts packets among them. The channel is encrypted, so the lane is shown in the first byte of the nonce,
which the first release never reads. Lanes reorder packets, so a packet from an unproven source now waits for its proof, which also replaced the resending above.

On the TCP fallback, `TCP_NOTSENT_LOWAT` alone had left 2.5 s at 256 kbit/s. As I read it, a write goes on filling the last segment whatever that limit says, so the writer now waits for
the socket to poll writable before it chooses what to send next.

| | 044c252 | now |
|---|---|---|
| direct, Gbit/s: nine runs in turn, median and range | 2.4 (1.9 to 3.8) | 2.7 (1.9 to 3.3) |
| the same in two earlier sets of three | 1.8 to 3.7 | 1.5 to 3.0 |
| through a relay, Gbit/s, six runs | 0.18 to 0.37 | 1.4 to 3.0 |
| TCP fallback, Gbit/s, six runs | 0.33 to 0.45 | 0.97 to 1.26 |
| an order through a relay that is full of 64-byte packets, ten removals | 24 to 182 ms | 0 to 6 ms |
| the worst ping across a link event among 200 interfaces, one run | 93 ms | 5 ms |
| an order behind eight downloads on TCP at 256 kbit/s, four removals | 3.6 to 18 s | 1.2 to 1.6 s |
| one order to 339 devices in one process (`BenchmarkFanOut`), three runs in turn | 4.3 to 5.8 ms | 5.3 to 7.6 ms |

All but the last row are real daemons on TUN in namespaces, with iperf3, on a shared 32-core machine, so only large ratios mean much. A relay gains because it now passes on a run of packets in one call.
The fan-out is about 3 µs a device slower, mostly in the kernel, and 64-byte packets through a relay fell from 41 to 51 thousand a second to 27 to 37, in two runs each.
The thin TCP row is `TestKernelOrderOvertakesDownloadsOnAThinTCPFallback`. Its first version started the clock when `remove` returned, and showed 20 ms: the command waits for receipts.

## What the simulator found

Counting probes by the function that sent them found each of these in minutes. None had shown in tests.

| seen | cause | rule |
|---|---|---|
| a site with no UDP cost 540 MB a day | both ports of a voucher connected, each carried one direction, and both closed as idle | one connection to a peer, kept alive by either direction |
| a site of 70 sent 2.5 MB when its uplink returned | its border nodes dropped their relays and took them back, and each time every neighbour signed and published | a record keeps its relays through an outage. With abandoning dials once UDP answers, 1.1 MB |
| a laptop on port 443 never recovered | its stream queued 25 s, a challenge is good for 15, and each late probe drew two more | drop what has waited 2 s, and do not punch with no UDP. From 140 packets a second to 15 |
| a device stayed behind a lying relay | its dead stream looked alive, since the peer was heard through the relay | judge a stream by what comes on it |

A test on the real clock failed once under load, and I nearly put it down to that. On simulated time it failed at will: a forwarder that started two rounds of challenges made
the device forget which route had been the working one. `path` had the same rule.

## Tried and taken out

| idea | result |
|---|---|
| lookups and relays for a dead peer every 15 minutes, not every minute, and a delay before a record shrinks | probes at a reachable site, with a tenth of the gateways dead: 6.5 MB a day against 6.0 |
| after an outage, seek every peer that had been sending | flows came back in 0.98 s against 0.93. The relay holds the sender's probes anyway |
| put all housekeeping on the slow budget after its first round | a laptop with no UDP no longer found 30 vouchers in 15 s |

## What remains

A site that returns after its lease has lapsed, with 45 devices at new addresses on 900 kbit/s, gets the order in a second, and its tunnels in 5 to 7 s against a target of 3
(`scenarios/reach/return-after-lapse.yaml`). Each device has a budget of its own, and they share one uplink: every one asks far vouchers for a lease and searches for them,
while the gateway's own renewal, which would serve them all, waits in the same queue.

In `scenarios/reach/rural-limit.yaml`, the longest silence of a flow after two gateways die went from about 1 s to between 3 and 7. My guess, not tested, is that more tunnels
are still on a relay at that moment, since they now start there and their first punch waits for the budget.

Replays are dropped by remembering each sender's last 512 messages. A counter would be complete, but a receiver cannot tell a restart from an old run without a round trip, and an order must not wait for one.
