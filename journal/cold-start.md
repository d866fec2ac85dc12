# Starting 140 vouchers and 9,800 devices at once

The deputy and the rounds described here were later [replaced](panels.md).

## The problem

In virtual time, 140 vouchers and their devices came back from a total power cut in seconds. On real
machines 980 daemons with 140 vouchers had no lease after 180 s, and half of all datagrams were lost to
full buffers. Virtual time charges nothing for a message, so it cannot show a collapse.

## Retries that fed on themselves

A voucher asked all 139 others, and backed off if they stayed silent. So that it would recover quickly from
an outage, any answer returned it to the shortest wait. On a slow machine answers trickle in, and each one
made it ask all the silent again 300 ms later: about 58,000 questions a second in all. The wrong guess was
that a late answer means a network that has come back. It more often means a queue.

`pace.Window` turns that round, much as TCP does. A voucher asks 16, then three more for each answer, and
stops a little past its quorum. An answer puts the next retry off, and a silence earns only eight questions.
`TestASlowNetworkIsAskedNoMoreThanAFastOne` holds it to that. Confirmations, the hearing after a restart and
polls for seal votes all use it. Vouchers ask their nearest by exclusive or, so that pairs mostly share a path.

With this and changes to paths and links, the 980 daemons started in 8 s.

## Every laptop opening paths

9,800 daemons on 70 two-core machines still collapsed. While no lease could be had, each laptop sent about 55
datagrams a second. It asked six vouchers every 2 s, three of them new each time, and each new one cost an
address look-up and probes. The machines saturated, and the gateways never confirmed.

| option | verdict |
|---|---|
| back off further | trades away the 5 s recovery after an outage |
| let vouchers say "wait", and change spares slowly | built, and kept. But every laptop still opens two or three paths off site the moment that leases can be had |
| let the gateway fetch the other grants | chosen |

The last reuses renewal by file: the gateway asks two vouchers to grant the Merkle root of a batch of its
site's nonces, and hands each device the joined path. The device trusts the gateway for nothing but speed.
While the gateway says "wait", the device probes past it only about every 25 s.

With this and more changes to paths and links, all 9,800 were leased in 21 s. The changes were not measured
apart. In a lapsed, cut-off site of 70 with a 10 s lease, a laptop's traffic of all kinds was a median of 273
bytes a second both ways, and all 70 were leased 82 ms after the uplink returned, in one run.

## A false wait

The price was that a gateway which says "wait" falsely held a lapsed device back for about 30 s, and for longer if
the voucher that it probed was a liar too. The claim cannot be made checkable: an honest gateway that is cut off has
nothing to show. So somebody at the site must keep looking, and the question is how few.

Three designs were built. The first three columns of figures are from `BenchmarkFalseWait`, in virtual time with round
trips of 60 to 140 ms: a site of 70 whose gateway and one more voucher stall, as the median and worst of 21 seeds. The
paths are those that its 69 laptops open off site while no quorum can be had for 20 s.

| design | one laptop wakes lapsed | the site's uplink returns | paths | 980 real daemons start cold |
|---|---|---|---|---|
| each laptop probes every 25 s | 28.6 s, 54.6 s | over 60 s | 2 | 25.7, 21.9, 16.0 s |
| each laptop probes every 2 s | 4.3 s, 4.6 s | 6.2 s, 8.0 s | 690 | 37.1, 76.9, 16.5 s |
| **one deputy relays for the site** | 3.6 s, 3.8 s | 2.6 s, 3.5 s | 5 | 23.7, 30.5, 15.1 s |

The last column is the time from the first start to the last lease in three runs of
`experiments/false-wait/cold-start.yaml`, on 8 cores of a machine whose other load varied a great deal. It shows no
collapse with the deputy, and no more than that. The losers are patches in the same directory, against f7ac9a9. With the deputy, [a loop of
knocks](links.md) broken and [a cheaper start](loading-the-membership.md), all 9,800 started at one instant and were leased within 9 s.

On real daemons, in `experiments/false-wait/recovery.yaml` with round trips of 100 ms, the last of a site's 69 laptops had
tunnels again 2.0 and 1.1 s after the uplink returned, in two runs on a shared machine. Without the deputy the median
laptop took 17.9 s and the last 45.8 s.

The first idea was that a few scouts probe and then tell the LAN. It was not built: every laptop would still open paths
the moment that leases can be had, which is the load that made the gateway a relay. A deputy is just a second relay. Nobody
elects it. A device asks a linked neighbour with a lower key, which refers it to its own lowest, and so on down. Until one
voucher grants, the deputy asks only a fixed few, so a device that wrongly takes itself for the deputy, as all may while
links are slow to come up, opens no path that its links would not have.
