# One queue for a hub's uplink

**Problem.** Seed 707443 thins all four hubs of 29 sites to 256 kbit/s, and half of those sites have no UDP. It [passed by luck](thin-hubs.md#a-seed-that-passes-by-luck), so any change of packets could fail CI.
I added `--draw`, which plays a seed's sites and faults with other losses. Commit 518ad1ca failed 12 of 16 draws: 2 missed `cut-off` and 11 `recovery`.

## The budget covered almost nothing

I counted what was sent to one hub while it named 8 kB a second, before TCP had repeated any of it. It was 31 kB a second of control traffic, and 5 of tunnels, where 32 fit.

| what escaped the budget | why |
|---|---|
| all that a gateway or a border passed on for its site | a relay let everything through, since it cannot read it. But a sealed message shows its lane |
| probes and lookups | tunnels need them. But the tunnels had only failed because the uplink was full |
| what hubs passed to each other | as above |
| TCP's headers and acknowledgements | they double a small message, and were not counted |

The hub also spent one and a half budgets: one on links and half on datagrams. So the uplink stayed full at the lowest level, and about half of all packets were lost.
TCP then did the rest. Each connection is a hidden queue that no budget can empty, and its repeats were four fifths of the downlink.

## What was built

**One queue** (`route/load/queue.go`) now counts links, datagrams and relayed packets together. Orders go first, and leases, records and links are each sure of a third. A caller uses the same type for its share.

Each row adds to the one above, and has 16 draws. The last column is the mean of each run's longest wait that was in time.

| | draws that fail | miss `cut-off` | longest wait |
|---|---|---|---|
| before | 12 | 2 | 15.5 s |
| callers count probes and what they relay, with twice the share; the window starts small | 14 | 8 | 12.9 s |
| the usual share, renewals count too, and callers keep a level for longer | 7 | 2 | 14.5 s |
| no second check on a stalled connection, and little unsent in the kernel | 3 | 1 | 16.5 s |
| one queue at the hub, with TCP's headers counted | 8 | 1 | 11.2 s |
| the hub goes down to 2 kB a second, and eases two levels at a time | 11 | 0 | 10.4 s |
| the hub tells every caller when it has eased, and a caller with no connection may dial it | 1 | 0 | 9.2 s |

**The stricter budget made `recovery` worse until the last row.** An idle caller kept to a budget for up to 10 s after the hub had lifted it, and would not dial a hub that had been congested before it died.

These leave one part out. They count the devices in a run that waited over 2 s for an order, and a difference of 5 is chance.

| without | waited over 2 s | outcome |
|---|---|---|
| nothing | 55 | |
| the hub's two deepest levels | 78 | dropped, since they made entries late |
| renewals in the budget | 83 | kept. Under a lease of less than an hour, only the relayed ones wait |
| the window's small start | 67 | kept |
| one check at a time on a connection | 60 | kept, since 5 draws missed `recovery` and not 2 |
| little unsent in the kernel | 59 | dropped |
| a trickle for a hub that has left a probe unanswered | 54 | dropped |

**Wrong guess:** that a caller should hold back as soon as a hub is late, with no word from it. That failed 10 of 16 draws where 3 had failed. The budget also stops dials, so sites whose UDP had just been blocked were late.

## What it cost entries

`TestAnEntryCrossesTheLastTwoThinHubs` then failed. It allows 20 s, and had no margin before either. These are 18 draws, and each row adds to the one above.

| | seconds to log the entry |
|---|---|
| before | 16 to 20 |
| as above | 21 to 31 |
| renewals that cannot wait are not charged to the votes' third | 18 to 28 |
| the hub goes to its deepest levels one at a time | 18 to 22 |
| relayed renewals wait; links no longer stop while an order is chased, since the queue puts orders first | 17 to 22 |
| the window grows only while its flights meet no queue | 16 to 21 |
| no probes of the MTU for 24 s after a budget | 17 to 20 |
| no deeper levels | 15 to 19 |

## The start

A fifth of the draws failed before any fault, at sites with no UDP. A connection turns each lost packet into a delay, which the routes took for a slow or dead relay.

| of 48 starts | fail | the median's part of its limit |
|---|---|---|
| before | 9 | 0.89 |
| with the changes above | 3 | 0.80 |
| no punches by a slow connection, and no asking a connection for the outside address | 3 | 0.75 |
| a slow path by a connection is timed again before a survey | 2 | 0.75 |
| and its search tries one relay first, and not all | 0 | 0.71 |

The last costs a flow at such a site one more round of search when its relay dies. Its packets go by the spare ways meanwhile.

## A hub that is not congested

One grant makes a hub send a reply to each of its callers, three times over. That is 0.5 MB at once, where a router of 10 Mbit/s holds half as much. The gauge never sees so short a burst.
So the same queue now runs at every hub, at the rate that it was told, and holds datagrams where a budget would drop them (`route/load/pacer.go`).

An earlier prototype paced at the declared rate and made wide hubs worse, since a hub may be far wider than it was told. This one speeds up so as to drain within a second, so it only spreads bursts.
In a swarm of 942 devices on four hubs of 10 Mbit/s, the last lease came 3.6 s after the start, where it had taken 7.6 s. The cut-offs did not change. That is one run each.

## A hub that returns from a partition

Seed 833493 has 140 sites, and only two hubs on port 443. Both have 256 kbit/s, and return from a partition that hid three orders. With the queue above, two draws of two still had [a late removal](bugs/removal-is-late-after-a-wide-partition.md).
For 20 s after the heal, one of those hubs was offered 85 kB a second, where 32 fit.

| kB a second | from whom |
|---|---|
| 33 | links of callers that knew of the budget. Each sent the hub the orders and entries that it lacked |
| 20 | dials by devices whose UDP works. The other hubs named this one as silent, so they looked for it |
| 13 | checks |
| 10 | records |

A run takes over a minute, so each row has few draws. Each adds to the one above, but for the last two.

| | draws in time | their longest waits |
|---|---|---|
| callers' writes wait for their share | 0 of 1 | |
| and so do the links' repeats, which are dropped | 1 of 1 | 27.6 s |
| and checks are repeated every 2 s, records keep to their third, and small sites knock in place of dialling | 3 of 3 | 23.7 to 26.1 s |
| links are spared only by callers that have another hub; no slower checks, and no knocks | 1 of 3 | 28.7 s |
| **as the third row, with no knocks** (shipped) | 5 of 6 | 25.0 to 27.3 s |

**Wrong guess:** that a caller with no other hub must be let send. Those are just the sites with no UDP, and their links' data then stood ahead of their own checks on the connection.
[The knocks](../experiments/thin-hubs/knocks-at-small-sites.patch) cut the dials by a tenth, and would have added a timeout to a bound.

The price is that entries rise more slowly to a hub with 32 kB a second or less. Three entries among 46 sites with leases of 2 minutes took 50 to 57 s in four draws, and 40 to 52 s at 518ad1ca in six.
On 170 real daemons, `scenarios/reach/thin-hubs.yaml` passed twice, with a worst cut-off of 5.3 s before this step and 6.9 s after it. Half the devices took 1.5 and 3.6 s for the first order.

## A hub that is behind with its own socket

In the swarm, a hub with 8,000 callers came back from a freeze and asked each of them again every 0.25 s, while their answers waited in its socket. It sent 43,000 checks and as many copies of one order.
Its timeouts came from each caller's last round trip, which was measured in calm. Now, if even the quickest of 64 answers within a second took over 0.25 s, no timeout is shorter than that answer's (`overlay/peers/lag.go`). So it also gives nobody up for its own delay.
In the overlay's test, a hub with 600 callers and a lag of 1 s makes 513 checks where it made 1,589.

## The runs

At 17b08bd8, seed 707443 passed all of 28 draws. Earlier versions of the queue failed about one in 18.

No fresh seed missed `cut-off`, `leased`, `sealed` or `no-crash`. The aim was 20,000 on the final code, and the machine had no room for that.

| commit | seeds | `site-load` | `hub-load` | `recovery` | `nat-entries` |
|---|---|---|---|---|---|
| 17b08bd8 | 3,600 of mixed sizes, from 2,200,000 | 277 | 24 | 15 | 10 |
| c3a0a0b6 | 3,800 more, from 2,300,000 | 236 | 34 | 12 | 1 |
| c3a0a0b6 | 1,400 of those | 88 | 11 | 3 | 1 |
| 518ad1ca | the same 1,400 | 84 | 11 | 3 | 1 |

Only five were `wide`. Another 4,500 `tiny` seeds at db571677 missed no `cut-off` either.

## Relayed tunnels are outside the queue

A tester (a model) had laptops relay 8 Mbit/s through three hubs of 1 Mbit/s. A removal's first signature then often failed to reach the next admin, as it travels by links, which back off under such loss.
In my runs of that, 518ad1ca lost the signature in two of four, and this code in none of four. It did in the tester's runs, so the kind remains.
[Repeating the signature's datagram](../experiments/thin-hubs/lodge-again.patch) passed three runs of three, which shows no gain, and did not ship. The fix to try is to hold relayed data to the hub's budget.

## What was not built

The aim was also one budget for a hub's processor, in place of the count of callers and the wait for handshakes. Both of those remain.

I tried a budget whenever a hub's quickest answer took over 1 s, on nine simulated meshes whose hubs are a hundred times too slow. Five missed `leased` with it and without it, and those that missed `cut-off` fell from four to two.
The simulator is a poor judge of that. Its hosts read one queue in order, where the daemon reads a queue for each lane and drops what is late. So it did not ship.
