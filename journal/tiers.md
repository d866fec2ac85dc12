# A gateway whose work does not grow with its site

**Problem.** Every laptop linked to its gateway, checked it every 0.6 s while busy, and renewed through it. A gateway of 120 laptops that wanted 18% of a core and got 4% collapsed.
It took up to 18 s to bar a thief and 46 s to accept the entry, lapsed, and delivered under a tenth of its packets. Late answers drew more retries, so lighter traffic did not cure it.

## Options

| design | result |
|---|---|
| drop stale checks and requests at the gateway | worst cut-off 1.3 s; 22% of packets delivered |
| vouchers' messages first | 4.5 s; 8% |
| retries back off | 5.7 s; 10% |
| only eight laptops follow the gateway, and the rest any lower keys | 0.15 s; 97%. Every laptop then renews through the lowest key, which only moves the load |
| **tiers, with renewals up them, and three classes at the replica** | 0.61 s; about 80%, with no lapse. That is one run under a profiler, before orders had a socket of their own. Three fifths of the gateway's time went to tunnels' packets |

The first four are single runs of sketches, on a quieter machine. Shedding alone fails because reading a datagram is most of its cost. The work must not be sent.

With sources drawn from all lower keys, the lowest key has M ln D followers and a first source's chain is about ln D long. Tiers of 8, 32, 128 and so on give about 4M followers and six steps for 3,000.
A fan-out of 8 would save two steps and double what a laptop answers. In the overlay's test network, with every device busy:

| devices | the gateway's links on its LAN | the busiest laptop's links; checks a second | the last device bars, with 100 ms to reach the site |
|---|---|---|---|
| 70 | 8 | 16; 11 | 101 ms |
| 700 | 8 | 18; 15 | 103 ms |
| 3,000 | 8 | 20; 20 | 104 ms |

The gateway gets about 20 checks a second at any size. It got 1.7 from each busy device before.

## What a plain tree would have lost

| the gateway used to | so now |
|---|---|
| reach a device whose neighbours are all stolen. A removed device is sent no order, so one order against a device's three sources would have hidden itself | the gateway sends an order that names a neighbour to its whole LAN, and each device still checks it, at a pace that the site shares |
| be seen dead by each device within two seconds | tier 0 says so, and a device goes by most of its sources. Asking for itself would bring the whole site down on a gateway that is only slow |
| hold each device's nonce for a renewal by file, and tell it the time | each device checks in, at the same shared pace |
| tell every follower itself, so laptops passed nothing on | release 58bc3ff still does that, so a device leaves its gateway only if that and its sources say that they keep tiers |

## Wrong guesses

- **A relay's half second of patience would do in the tiers.** A flight there must also wait for the gateway's and the hub's. Borders gave up and flew their own, and a site's lease traffic rose from 3,435 to 5,340 bytes a second in the simulator. With a second it is 3,684.
- **A relay can take off as soon as its flight lands.** The flights from below then just miss it, and each tier doubles the wait. I found that on paper. Each tier now lingers 15 ms longer than the one below.
- **A shared pace spreads itself.** A site that started at once went on checking at once: 3,007 checks in one second, at a mean of 7. Each device now has a phase of its own.

## Signatures and the replica's lock

Signatures waited for the lock behind up to 110 links, in the order of arrival. Counting them beside the replica would take a second copy of the rules for withdrawals, dates and changes of admins, where a difference removes a device on too few signatures.
So they go to the head of the queue instead, and wait for the one event in hand. A message is sorted by its kind, unverified. Peers therefore take turns within a class, and a lower class gets every seventeenth turn, so a thief gains only its own place.

The watchdog closed every tunnel when the replica had finished nothing for 15 s. It now holds off while the checks show the same barred keys as the sources have.

## Costs, and what is left

- A staggered start makes about 65% more handshakes on the LAN, since tiers shift as lower keys come up. Renewals cost a site about half as much processor time again, since a relay verifies each grant twice.
- A start still costs the gateway work for each device, in address records and probes. In the simulator, a gateway of 240 that takes 1 ms over each packet now keeps its lease, where it lapsed. At 2.5 ms it still lapsed, from those.
- `crowded-gateway` on one core is 161 daemons that all want more than their share. A fifth of that core goes to Go's monitor threads, and no part of the daemon takes over a sixth. Before orders had their own socket, its worst cut-off was 6, 12 and 27 s in three runs.
