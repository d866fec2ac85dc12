# A device's hubs take turns to send an order

## The problem

Among 10,000 devices, a hub with about 630 callers sent 2,364 copies of one order, and the last device had it after 1.1 s. A theft just behind a removal of 300 took 3.7 s.

Each hub sent all its copies at once. That is 440 kB, where a router of 10 Mbit/s queues 250. It then checked each caller 120 ms later, with another copy, before most answers could be back.
A device's four copies also arrived together, so one burst of loss took them all.

The theft had three more causes. The first fits its 3.7 s, though that run was not traced:

- A hub repaired a caller that lacked over 128 keys only once in 3 s, so as not to crowd out their list. The digest did not show that it lacked the theft too.
- The entry and its list started hundreds of links at once, and their first packets kept the router's queue full.
- Callers repeated the order to a late hub. They all shared one budget in its flood guard, which then shut them out for a minute.

## What was built

| change | rule |
|---|---|
| turns | a caller gives each hub a turn. A hub sends its copy 120 ms later for each turn before its own, unless the caller's digest shows the order by then. It checks a silent caller when the turns come round again |
| exact lacks | a digest is a sum, and a device notes each order's part of it. So it can work out just which orders a peer lacks, in any order. Only the long ones are repeated slowly |
| one window | a hub's links share 80 ms of its uplink in flight, and each acknowledgement lets the next one write |
| no repeats to a late hub | a caller repeats only orders that no hub has been seen to hold |
| a budget for each member | the guard charges a removal that bears a member's ticket to that member alone |
| no echo | a gateway does not push one hub's entries and votes up to its other hubs |

The turn travels in bits of an ask that release 66a9f5b0 reads only in an answer. A caller of that release gives no turn, and gets its copies at once, as before.

## What each gained

These are single runs of a swarm of 1,172 devices and six hubs, cut from `health-system-tenth` so that a hub has about 700 callers. The machine was overloaded, so trust the counts over the times.
Each row adds to the one above.

| | copies from a hub | calm cut-off | the theft behind 300 | a hub's bytes meanwhile |
|---|---|---|---|---|
| before, at b0230408 | 1,713 | 1.11 s | 1.03 s | 22 MB |
| turns, exact lacks and no repeats, which were not timed apart | 887 | 0.43 s | 1.38 s | 21 MB |
| [listed hubs and one link](who-uses-which-hub.md), the guard and no echo | 633 | 0.75 s | 2.22 s | 17 MB |
| one window | 530 | 0.63 s | 0.91 s | 11 MB |

This small swarm did not show the 3.7 s, which a run of all 10,000 at b0230408 did again. The 300 themselves got slower, from 6.6 s to 9.0: their list now reaches a lone device by one link, and waits for the window.
The median device's cut-off rose from 0.09 s to 0.15 s, since a site now gets one copy at once where it got six. A site whose gateway lies or is dead waits a turn or more, and two tests of borders now allow for that.

Without the echo, a ship's uplink carried 1,336 kB for 40 removals in `leavers-fill-a-ships-uplink`, where the limit is 1,830.

**`retired-tablets` still misses its second.** Its hubs have 15% of a core. In one run each, on a machine whose load was over 300, the 201 took 1.5 s before and 1.7 s after, and the theft 1.0 s and 1.4 s. That shows no gain, and it needs a quiet machine to show more.
All 10,000 of `health-system-leavers` have not been played again either.

In 1,000 fresh seeds of the simulator, from 1,200,000, no order missed its bound. 76 missed a budget, where 52 of 500 others had before. Three passed 300 entries in a site's NAT, where none of those 500 had.

## Options

| option | why not |
|---|---|
| Turns only in large meshes | The simulator's small seeds would never meet them, with liars or faults |
| The hub works out its turn from the ranking | A caller skips silent and full hubs, so only it knows |
| Name the newest order in each check | Release 66a9f5b0 reads any further bytes as silent hubs. The digest already holds the answer |
| Pace the links by the hub's rate | The log gives a hub a weight, and not a rate. The swarm's hubs have half the usual rate, so a paced hub would still fill its router. A window keeps to the true rate |
| Queue QUIC's packets at the hub | Not built. QUIC times a packet from when it makes it, so it would repeat those that wait |

## What was not built

The aim was one queue and one budget in place of a hub's five defences. The window is that queue only for links, and only until the hub is congested.
The count of callers, the levels of congestion, the budget for datagrams and the wait for handshakes all remain. [A trial](thin-hubs.md#a-seed-that-passes-by-luck) showed why a queue would not replace them: a thin hub's downlink fills too.
