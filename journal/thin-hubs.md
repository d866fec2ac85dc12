# Orders through hubs whose uplinks are full

**Problem.** The simulator had two seeds in which a removal took over 30 s because hubs had 256 kbit/s ([one](bugs/thin-hubs-stay-full-of-control-traffic.md), [the other](bugs/an-older-order-is-late-through-a-full-uplink.md)).
Two seeds cannot compare designs, so I added a fault that thins every hub for a minute and signs three orders meanwhile:

```sh
qmesh-lab reach --size medium --hubs 4 --lease 48h --fault 'thin hubs' --seeds 10:20
```

Those seeds have up to 51 sites on four hubs. Each row below is one run of the ten, and a difference of one seed is chance.

| design | seeds that miss their bound | whose first miss is over 30 s after the last signature |
|---|---|---|
| before | 8 | 6 |
| one check draws every missing order, and a hub repeats them | 8 | 3 |
| **and the orders go ahead of the answer** (shipped) | 5 | 4 |
| and a hub sends at most 24 kB/s off site, with checks first and orders next | 5 | 4 |
| the same, counting links' packets too | 5 | 3 |
| and the hub says that it is rationed, so sites neither dial it nor give up on it | 2 | 1 |
| the same at 16 kB/s | 1 | 1 |

After other changes to the routes, the shipped design missed 6.

## Wrong guesses

**That the hub's own sending is the trouble.** A budget for it gained nothing by itself. Once a few checks are lost, the sites take the hub for silent, dial it by TCP and make new links.
Those handshakes fill the hub's downlink, which no budget at the hub can empty. Only telling the sites to hold back helped.

**That losses are independent.** One gateway got six answers from hubs that knew it was behind, and none of the orders that followed them.
A full queue has room for one datagram at a time, and the answer always left first. The answers also told the gateway that its hubs were fine, so it looked less.

**That orders are a small part.** A hub offered 200 to 280 kB of them in 5 s, where 160 fit. Its first burst to about 70 followers is four times what the router's queue holds.

## Better repairs

A device notes its digest before each order. A peer that shows one of those digests lacks exactly the orders since, and gets them all, up to 16 KiB beyond the first.
Any other digest draws the newest order and three recent ones at random, so each gets through in the end with no Want.
A hub repeats this with up to four checks of its own. That ends the second bug, and shortens the first.

## Why the first budget did not ship

It is in [experiments/thin-hubs](../experiments/thin-hubs/ration.patch). It had three faults.

- **Detection.** I first asked for four peers whose checks were both slow and lost. That hardly ever fired, since a full hub gets few answers. The rule that works takes one such peer and four that are behind.
  A healed partition on a busy machine looks like that too, and so would a single liar beside an ordinary order. A false alarm holds a healthy hub to 16 kB/s.
- **Recovery.** The ration lasts 30 s after the last order, even if the uplink has recovered. Three seeds in ten then missed `recovery` and one `sealed`, where none had.
- **Evidence.** The gain needs links' packets to be counted. The simulator's stand-in for QUIC has a fixed window, so it overstates them, and the design was never run on real daemons.

## What fills the uplink

I counted what was offered to each hub's uplink, dropped packets included. It carries 32 kB a second each way. This is seed 12, with 46 sites, in kB a second.

| | in all | orders | entries | seals | handshakes | probes | records | TCP's own | checks |
|---|---|---|---|---|---|---|---|---|---|
| out, in the 2.5 s after the first order | 252 | 137 | 23 | | | 63 | | | 21 |
| in, 35 s after the last | 120 | | | 39 | 28 | 17 | 13 | 12 | |

So an order starts a congestion collapse, and takes no further part in it. Lost checks make sites change hubs, which takes dials, handshakes and new records. Lost votes make every voucher poll every other.
No one part is over a third, so no one retry could be tuned away. The limit is 1.8 s for an order: 70 followers, of 830 bytes each.

## The budget that shipped

These are the longest waits for any of the three orders, from its own signature, in seconds.

| design | seed 12 | 13 | 15 | 19 |
|---|---|---|---|---|
| the hub compares each follower's round trip with its best | 44 | 47 | 46 | 53 |
| each caller judges the hub by loss and delay, and holds back | 29 | 35 | 26 | 13 |
| the same by delay alone | 26 | 21 | 14 | 13 |
| **the hub compares its quickest answer with its quickest ever, learns a budget and names it** | 9 | 13 | 14 | 9 |

The first never fired, for the same reason as the earlier detection: a hub in calm never asks its followers, so the "best" round trip was measured in the full queue. The quickest answer of all needs no baseline for each peer, and fires 1.4 s after the order.

The second and third would have hurt healthy meshes. A caller cannot tell the hub's queue from its own, so any clinic with an upload running would have rationed its leases.

The budget is learnt, so a false alarm costs about five seconds, and a hub of 4 Mbit/s is not held to a thin one's rate. A budget needs a steady measure, so the hub polls 16 callers a second while it has one.

Here is the mean over eight seeds with one part taken out. Each is one run, and a second is chance.

| without | mean | worst |
|---|---|---|
| nothing | 9.1 | 14.3 |
| the hub's own budget | 14.8 | 22.1 |
| links' packets in the budget | 13.9 | 20.7 |
| the end of blind repeats of an order | 10.8 | 21.8 |
| callers' shares | 11.2 | 19.8 |
| callers not giving the hub up | 10.2 | 21.1 |
| callers not dialling links; not dialling TCP | 9.5; 9.5 | 19.6; 18.7 |
| the hub polling those that seem behind (dropped) | 9.4 | 13.5 |
| borders not repeating a falling order to hubs (dropped) | 9.4 | 19.2 |

I had concluded above that the hub's own budget gains nothing. It gains most, once it begins within two seconds and covers links.

## What the budget left

- The first second is unchanged, since the hub knows nothing yet. Callers open TCP connections in it, whose repeats no budget reaches, and the queue takes 15 s to drain.
- On 170 real daemons (`scenarios/reach/thin-hubs.yaml`) the worst cut-off was 14 and 15 s in two runs, and 19 s in one without the budget. Half the devices took up to 9 s, and 15 s without.
  The scenario still fails, because the entries are not logged: after 90 s one of three was, and none without the budget.
- A tester (a model) had 24 gateways with leases of 2 minutes on two such hubs. Orders took 8 s, but the entry was not logged in 130 s and over half of the gateways lapsed, as in release 58bc3ff.
  I counted what the real gateways offered the two hubs, which have room for 64 kB a second: renewals 60, seals 16 to 42, questions 29 (the tester ran `status` everywhere every 3 s), probes 20 and links 12.
  So retried renewals alone fill the uplinks. Few checks are lost once the order has passed, so the budget was mostly off. The simulator logs the entry in 30 s with no lapse, so it misses part of this.

  | on real daemons, one run each | gateways that lapsed, of 24 |
  |---|---|
  | as shipped | 18 |
  | vouchers off the panel poll only the panel until their patience ends | 18 |
  | that, and the hub polls whenever its queue is long, and renewals are outside the budget | 6 |
  | only this: a relay whose devices hold leases backs off to 10 s, where it retried every 2 | 0 |
  | all of those | 11 |

  Only the fourth logged the entry, in 52 s, and so it also ended before a lease could have run out. The fifth includes it and failed, so it may have been luck.
  With 10 gateways on hubs of 100 kbit/s it gained nothing: 8 lapsed with it and 7 without, and the order took 26 and 16 s.
- Entries wait while the uplink is thin. In three of eight seeds some site was still fetching them 10 s after the heal, and so missed `recovery`.

## Retries that fed on themselves

A connected device must not lapse, so I went back to that. I counted by kind what each hub and each caller sent, first in the simulator and then on real daemons. Each row was found once those above it were gone.

| loop | how it showed | rule |
|---|---|---|
| after 2 s every voucher polled every other for votes | 75 kB/s into one hub | two stand in for the panel at a time, and the rest poll only the panel. No retry round begins while all can still commit |
| a hub asked 2M more vouchers at each try, and each then polled a quorum | 53 kB/s, for 30 s after the seal | it asks only until 2M−1 have shown that they are at work |
| lost probes of the MTU drew three more each | 19 kB/s simulated, and 44 real | none under a budget, and two rounds a second for paths with no tunnel |
| the budget dropped QUIC's packets, so both ends repeated them and then backed off | 30 kB/s offered, and 1 sent | the hub delays writes, and drops no packet of a link |
| TCP won every race under loss, and its repeats obey no budget | 1,500 dials in 10 s, and then 60 a second | a caller that UDP reaches keeps to it |
| links were given up and made again | 110 kB/s of handshakes on four hubs | no spare link is dialled for 24 s after a budget |
| renewals, once let past the budget, came every 3 s from every hub of a site | 27 kB/s of grants at one hub | routine renewals slow to L/12 while a hub is congested |

These are simulated, with 46 sites, leases of 2 minutes and three removals. Each row adds to the one above, and gives the range of four seeds.

| | all logged after, s | least lease left, s |
|---|---|---|
| before | 69 to 99 | 0 to 7; two seeds lapsed |
| the first two rules | 56 to 72 | 21 to 31 |
| renewals pass the budget | 90 to 101 | 46 to 61 |
| no probes under a budget | 70 to 86 | 47 to 55 |
| writes are delayed | 49 to 56 | 53 to 57 |

**Wrong guesses.**

- That priority for renewals is enough. A grant names the voucher's head, so a device that cannot fetch an entry cannot renew. With strict priority, entries starved and one real gateway of 24 lapsed. Entries now have a share that nothing else can take.
- That a device can pace itself by its own retries. A pause lets the vouchers' confirmations go stale, which makes the next renewal slow too. A site stayed so after the fault had ended. Only the hubs' word counts now, and it passes down each LAN.
- That a congested voucher can just confirm itself less often. Its grants were then too old to end a renewal, so every site asked all its relays, and used four times its idle traffic. The age that ends a renewal grows with the pause.
- That no caller should dial a hub that was congested lately. A site with no UDP then could not replace a stalled connection, and missed an order. The rule now covers only callers that UDP reaches.
- That nobody should dial TCP for 3 s after an order. The same wave came 3 s later, and a site whose UDP was blocked then would have been late.
- That pacing the bytes written is enough. With 90 links that each lose half their packets, QUIC sent three times as much. The budget now counts its packets.

**On real daemons,** the tester's 24 gateways on two thin hubs had no lapse in four runs of successive versions, where 18 had lapsed. The entry took 44, 104, 68 and 66 s.
`thin-hubs.yaml` still fails, with one entry of three logged everywhere after 50 s. With another program also flooding every hub's uplink at 1.5 times its rate, 17 of the 24 lapsed, then 7 once links waited for orders, and 3 once a relay whose lease is running out ignored the word to wait. Each is one run.
Such a queue passes small packets and drops large ones, so those three probably lacked the entry that every grant names.

## Is anything lost?

No. `never-lost` also fails if devices still disagree after 9 s of peace, and that is the only part which `thin-hubs.yaml` breaks. The scenario ends 50 s after its first order.
In copies that ran for longer, all three entries reached all 167 devices, and every verdict held.

I counted a hub's bytes by kind. From about 20 s after the first order, most of them were on TCP, and checks took 3 to 5 s behind a router whose queue holds 0.4.
The lab lets TCP wait in that queue without limit, and drops UDP that would wait over 0.4 s. So a few dozen connections shut UDP out, and callers that hear no UDP rightly keep to TCP. A real router would drop from both.

These are seconds from the first order until the last device had all three entries, in one run each. The scenario needs 50.

| design | in the lab | if its TCP obeyed the queue's limit |
|---|---|---|
| as shipped | 90 | 64 |
| links between hubs are outside the budget | 99 | 64 |
| and vouchers' links go before the others | 82 | 67 |

I had expected the seal to be waiting for links between hubs. It was not, and [neither priority](../experiments/thin-hubs/priorities.patch) shipped. The lab is unchanged too, since the scenario would fail either way.
With the fairer queue, orders and their repeats overfill each uplink for the first 15 s, and it stays full of links' packets for a minute more. A site of four devices has six links to the hubs, and each carries pushes or summaries.
The next design to try has a congested hub serve one link of each site, and leave the rest to the LAN. It is not built.

The lapses under a flood were not run again. A lapse loses nothing: the device keeps only its tunnels to vouchers until it renews.

## Handshakes that wait

Counting the real hubs' bytes again showed that the links were not the main cause. Each hub took 500 dials in the first 15 s, and two thirds of its bytes then went by TCP.
Every earlier rule told the callers to hold back, and they cannot hear that in time. The hub can decide by itself, as it hears the same callers by UDP.

Each row is one run of `thin-hubs.yaml`, unchanged.

| design | worst cut-off, s | devices behind at the end |
|---|---|---|
| before, twice | 15 and 10 | 139 and 149 |
| handshakes wait 8 s if their address was heard in the last 0.5 s | 7 | 11 |
| and a congested hub announces entries in place of pushing them, and is asked one at a time (on full cores) | 8 | 116 |
| no announcing; once any handshake waits, the last 24 s count | 7 | 0 |
| **and they go on waiting while the hub is congested** (shipped) | 5 | 0 |

Announcing was a wrong guess. Vouchers need an entry before they can seal it, and the round trips for it doubled the time to the seal.
In the last run the slowest device had all three entries after 50 s. A later one on busy cores passed with 60 s, which is all that the scenario allows, so it is not in CI.
Having each gateway follow only one congested hub halved the pushes and gained nothing: one device was still behind at 60 s. Leases under a flood were not run again.

## A seed that passes by luck

Three unrelated changes each failed seed 707443, so I played it with other draws of the network's losses and delays. Commit b0230408 passes 3 of 8. The test had been passing by luck.
The misses are of two kinds. A site with no UDP waits past its bound for an order, or a site still carries too much 10 to 30 s after the heal.

I counted what was offered to the hubs, which carry 32 kB a second each way. In the 2.6 s after an order, each was offered 78 kB/s to send, half of it entries. From then on its **downlink** was the fuller, at 30 to 50 kB/s for half a minute, and no one kind was over a quarter of that.
The hubs named their lowest budget within 3 s, and stayed full all the same.

Each row is ten draws, or eight. A difference of two is chance, which is most of the table.

| tried | passed | outcome |
|---|---|---|
| turns, no echo, and no repeats to late hubs | 3 of 12 | kept |
| and the hubs hold their links for 1.5 s after an order, and then pace them: the best that a queue could do | 1 | dropped |
| the first row with listed hubs and one link | 1 | |
| and callers' probes and lookups wait for the budget too | 2 | dropped, since tunnels need them |
| a border makes one link, spare links are spread out, and a congested hub serves a dial whose UDP has been quiet for 1.5 s | 5 | kept, with weaker rules for borders |
| quick retries of the hubs that were passed over, and a bound that is one timeout longer | 6, and then 3 of 8 | kept |
| as shipped | 2 of 8 | |

**Wrong guess:** that the first burst of entries starts the collapse, so that pacing it would prevent one. The callers' retries fill the downlink without it.

So the rate is no better than before. A third of today's misses come before any fault: two sites with no UDP explore relays for their first flows, 20 s after the start.
