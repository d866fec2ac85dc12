# What a removal costs a daemon

## The problem

Among [100,000 daemons](where-the-time-goes.md), an ordinary one used about 33 ms of processor in the 5 s between two removals. With 61 daemons on a core, that filled the slower machines, and their devices were the last to bar. Most of the last were gateways.

`experiments/hub-work/removal-cost.yaml` has a log of 100,000 members and 150 sealers, with 257 daemons. I profiled every one through twelve removals. The figures include the idle time between removals, and the profiler, which made a third of the garbage.

## Gateways did work for the whole membership

| work | before | now |
|---|---|---|
| A minute after its start, and every half hour, a gateway decoded all the members to find its own. | 160 ms | 32 ms. It decodes only records that mention its site or its key. A listed hub still reads all. |
| Each minute it asked the tunnel about every member's last packet. | 20 ms | The tunnel lists those that it has heard. |
| After each entry it read the last 64 from the disk, in case one named a leaver. | 4.8 ms a removal | The ledger remembers the answer for each. |
| After each entry it listed all the sites again. | 2.5 MB a removal, among 1,400 sites | It does so only if a home, a voucher or a pair has changed. |
| For each order, any device looked up all the vouchers, in case one was barred. | 0.4 ms, with 150 vouchers | It looks up the newly barred keys. |

| processor for each removal, one run each | before | after |
|---|---|---|
| a gateway that seals | 67 ms | 46 ms |
| a laptop | 24 ms | 22 ms |
| a lone device | 18.5 ms | 17.5 ms |

## A laptop has no large part to cut

The laptop's gain is within the noise, and the next run of 100,000 still measured 30 ms. An idle one there uses 8 to 13 ms in the same 5 s. This is where a laptop's 24 ms went:

| part | share |
|---|---|
| signatures: a seal of 79, the admins' votes and the order | 25% |
| the collector, and allocating | 24% |
| waking and scheduling | 11% |
| the network, with the lab's emulation | about 12% |
| the disk | 5% |
| the survey of what waits for admins | 4% |

The signatures' 6 ms is the limit with this library and this seal, so a laptop is at three to four times its limit.

| option | why it was not built |
|---|---|
| a verifier with vector instructions and tables for the sealers' keys | It might save 3 ms. It would replace the code on which every promise rests, and make the binary larger. |
| a smaller seal | [It risks every lease in a storm](ten-times.md). |
| collecting half as often | It would save about 2 ms, and cost 4 MiB of an idle laptop's 25. Only the userspace mode, which the lab uses, collects this often. |
| verifying entries on a thread of low priority | That thread holds the replica's lock, for which an incomplete order's signatures wait. Within one daemon, a complete order [already waits for no such work](bugs/the-reader-of-removals-waits-for-the-node.md). Between daemons it would help only where they share cores. |

## A second look

`perf` on 95 laptops among 100,000 members found the same flat profile: signatures 22%, the collector 14%, the scheduler and its monitor 14%, the disk 7% and growing stacks 3%. A removal makes 0.75 MB of garbage, and two fifths of that is the tables with which the library checks a seal.

These pairs ran side by side on five busy cores, once each, with 30 sealers and a removal every 3 s.

| option | a laptop's ms in 5 s | verdict |
|---|---|---|
| among over 30,000 members, the heap may grow by 45% in place of 20 | 36.3 became 34.6 | **Built.** It had collected at every second or third removal. A laptop's memory is still 23.4 MiB when idle, and 27.2 in place of 25.3 after ten removals |
| the database's headers are read into one buffer | with the row above | Built. They were 4 kB of garbage each second |
| one thread for each laptop, in the lab | 33.2 became 28.7 | Not taken. On a full machine it saved nothing, and the last bar came at 9.3 and 3.9 s, against 4.1 and 3.4 s |
| a timer's goroutine enlarges its stack at once (`experiments/crowded-cores/larger-stacks.patch`) | 36.1, and 36.1 | Not taken. Growing stacks fell from 4.0 to 2.7% of the profile, which is within the noise of the whole |

[Going ahead for an order](crowded-cores.md) costs about what the first row gains. So a laptop is no cheaper than it was, and still at about four times its limit. It wakes a thread some 400 times for a removal, for about 55 datagrams, and no one kind of wake is a large part.
