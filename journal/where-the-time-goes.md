# Where the time goes among 100,000 daemons

## The questions

The swarm has no tunnels, no disks and no admins, and one machine holds only about 1,000 whole daemons. So only many machines can answer these:

1. The lab now judges each record where it lies, and gives hubs their own cores. Does that work across real machines, as crowded as those of the full run will be? That takes `health-system-6000` on 20 machines of 8 cores.
2. With the hubs' new design, which devices are last among 30,000, and why? That takes 96 machines, which are nearly as crowded as those of the full run.
3. Do 100,000 start, and cut a thief off while their tunnels carry traffic? How far is each phase from its limit? That takes 256 machines, which is all that can be had.
4. Is the co-op of 9,800 any worse with listed hubs, in calm and under its own faults? Its daemons need about 100 GiB and more than 32 cores, so that takes the 35 machines that its earlier figures came from. A first try was spoilt by hosts that took up to 60% of a machine, so the second picks its 35 from 44.
5. Once hubs have budgets and the reader of removals waits for nothing, do 100,000 keep the 30 s when three wide hubs die? The runs of 30,000 never broke it, since their wide hubs have a third of the callers. So that takes 256 machines again.
6. Do the round's last changes to hubs and TCP keep that, and do they end the silences at sites with only TCP? Both act only among many callers, so that is one more run of the same size.
7. In both of those runs the last devices were on a few full machines, and no more machines can be had. Is that tail the machines' or the product's? 30,000 daemons on 128 machines are less crowded, so they may tell.
8. Those runs had no large removal, no returning region, no carrier that renumbers and no server with thousands of clients. Where does the time go in `health-system-hard-30000`, which has them? One machine holds too few callers to fill a hub, so that takes 112 machines, before the work on the tail and again in the middle of it.
9. Which devices are last in the whole co-op, in calm and under its faults, before and after that work? Its last run left two tails untraced. That takes its 35 machines.
10. After that work, do 100,000 pass the lab's checks in `health-system-hard`, and how far is the last device from the limit? That takes 256 machines.

## Where it stands

This is `health-system-short` at 29f87fb4: 100,001 real daemons with about 14,000 flows, on the 236 fastest of 256 machines. [The reports](runs/) have each role's figures. The limits are counted [below](#the-first-run).

| phase | the limit | half | 90% | 99% | the last | the last, with cores to spare |
|---|---|---|---|---|---|---|
| start: the first process to a device's lease | 17 s | 18.5 s | 33.0 s | 41.1 s | 58.5 s | |
| in calm: the deciding signature to a hub's bar | 0.03 s | 0.076 s | 0.080 s | 0.085 s | 0.10 s | |
| to any device's bar | 0.35 s | 0.15 s | 0.32 s | 0.52 s | **3.3 s** | 1.6 s |
| to the accepted entry | | 2.1 s | 2.8 s | 3.9 s | 28 s | |
| under faults: to any device's bar | 0.35 s | 0.17 s | 0.35 s | 0.62 s | **over 30 s** | 0.95 s |
| to the accepted entry | | 2.2 s | 3.2 s | 7.2 s | 34 s | |
| a flow's longest silence | | 0.30 s | 1.0 s | 3.6 s | **24 s** | |

"With cores to spare" leaves out the fifth of the bars whose machine was full, or lost much to its host, while the order travelled. That flatters the column, since a slow bar has more time to meet such a second. One removal came just after the faults, and took 6.9 s. The lab counts it as calm, and its bars are in the calm percentiles.
Up to the 90%, a device in calm spent 2 ms computing, 10 ms waiting for a core, 95 ms on the wire and 43 ms waiting for others. Under faults those were 2, 11, 100 and 54 ms.

Three runs show what the work on [late hubs](late-hubs.md), [a hub's work](work-for-each-caller.md), [walled sites](walled-sites.md) and [the reader of removals](bugs/the-reader-of-removals-waits-for-the-node.md) gained together. Each had other machines, so the tails cannot be compared.

| | 6c0b2511, before | 863d023d | 29f87fb4 |
|---|---|---|---|
| taken by the machines' hosts, on average | 9% | 9% | 5% |
| calm: 99% of the bars | 0.67 s | 0.70 s | 0.52 s |
| calm: the last bar, in the median and the worst removal | 2.5; 4.8 s | 7.7; 10.9 s | 1.4; 3.3 s |
| faults: 99% of the bars | 3.1 s | 0.98 s | 0.62 s |
| faults: the last bar, with cores to spare | 3.2 s | 3.9 s | 0.95 s |
| faults: the last bar of all | over 30 s | 14.7 s | over 30 s |
| breaches of `cut-off`; of `tunnels` | 9; 330 | 0; 56 | 5; 15 |
| faults: half the devices have the entry | 7.8 s | 2.5 s | 2.2 s |
| a flow's longest silence, at the 90% and the 99% | 3.4; 13 s | 1.8; 6.5 s | 1.0; 3.6 s |
| faults: a hub's mean cores and Mbit/s | 0.54; 10.7 | 0.23; 5.3 | 0.19; 4.8 |
| the largest hub's peak memory | 1,013 MiB | 840 MiB | 580 MiB |

**The hubs no longer collapse, and the verdict is still a failure.** All five late cut-offs were at one gateway, which restarted on a machine that lost 48 to 57% to its host. The ten longest silences were each within one LAN, at three sites of that machine.

**Is the tail the machines'?** I ran 30,000 daemons on 128 machines, with about 300 on a machine instead of 440 to 500. Every check passed, but hosts took 12% on average and 63% of one machine, so the answer is incomplete.
In calm the last bar came at 0.93 s in the median removal, and at 4.8 s in the worst. Under faults it came at 13.6 s, on that one machine. With cores to spare, the last came at 0.64 s in calm and 0.73 s under faults.
So the devices on healthy machines met both targets in that run, and missed only the calm one among 100,000. But no run has had only healthy machines.

**What stands in the way,** in order:

1. The measurement. A test of six seconds does not find the machines whose hosts take cores later, and one such machine in 236 sets the worst case.
2. [The 30 ms that a removal costs a laptop](cost-of-a-removal.md), which is what fills such a machine. Its limit is about 6 ms, and no one part of the rest is large.
3. A gateway that restarts must load 100,000 members before it hears any order.
4. Silences of about 3 s in a tenth of the largest site's flows, which I have not traced.

### The co-op

| 9,800 daemons on 35 machines | median cut-off | worst | before listed hubs |
|---|---|---|---|
| `co-op-rural`, at 5708f77d | 0.43 s | 0.82 s | 0.39; 0.52 s |
| `co-op-rural-faults`, at 29f87fb4 | 0.75 s | 3.9 s | 0.41; 3.2 s |

**The co-op is slower than it was,** though those are single runs, on other machines whose hosts took 7 and 14%. I suspect [the hubs' turns](taking-turns.md), which make each lost copy cost 0.12 s, and have not measured that alone.
One removal under faults took 3.4 s on a healthy machine, at a satellite site whose gateway was down, just as a region was cut off. One flow between two sites with hard NATs was silent for 23 s, while NATs were changing address. I have not traced either.
The run failed `resume`, because one of 329 restarts got no answer for a minute.

Two more runs of the faults came before it. In the first, hosts took up to 60% of the admins' machine: the median was 2.4 s, the worst 7.2 s, and two flows had outages.
The second had not ended on five machines when my own time limit cut it off, and left no record. I had put two scenarios into one command, and saved nothing until each was over.

## The first run

This is one run of `health-system-short` at 6c0b2511: 100,001 real daemons, with about 14,000 flows. Twelve removals came in calm, and nine while three wide hubs, 74 gateways and a server failed.
I took 256 virtual machines of 8 cores, and left out the 16 that were slowest in a test of four seconds. That put 61 daemons on each shared core.
Three machines gave no record in time, so the figures cover 98,641 devices. They were probably among the slowest, which flatters the tail.

| phase | the limit | half | 90% | 99% | the last | the tail |
|---|---|---|---|---|---|---|
| start: the first process to a device's lease | 17 s | 19.6 s | 35.0 s | 45.5 s | 59.7 s | 24.7 s |
| in calm: the deciding signature to a hub's bar | 0.03 s | 0.077 s | 0.082 s | 0.097 s | 0.53 s | 0.44 s |
| to any device's bar | 0.35 s | 0.16 s | 0.39 s | 0.67 s | **4.8 s** | 4.4 s |
| the same, only where the machine had cores to spare (69% of bars) | 0.35 s | 0.15 s | 0.33 s | 0.52 s | 1.2 s | 0.87 s |
| to the accepted entry | | 2.2 s | 3.2 s | 4.4 s | 19 s | 16 s |
| under faults: to any device's bar | 0.35 s | 0.32 s | 0.96 s | 3.1 s | **over 30 s** | |
| the same, with cores to spare (50% of bars) | 0.35 s | 0.24 s | 0.53 s | 0.90 s | 3.2 s | 2.7 s |
| to the accepted entry | | 7.8 s | 16 s | 35 s | not by the end | |
| a flow's longest silence, in the whole run | | 0.94 s | 3.4 s | 13 s | **35 s** | |
| `qmesh approve` | | 0.30 s | 0.39 s | 0.49 s | 0.49 s | |

**How the limits were counted.** The start is the daemons' measured 283 ms of processor each, over about 1,690 shared cores. Real devices bring their own cores, so the target counts from the last process: the last lease came 4.5 s after it.
A removal is light to a satellite site, 325 ms, and then 61 checks of 0.3 ms on one core. That limit is for the last device. For the typical one, light is 55 ms.

Up to the 90%, the mean device spent its time like this. The first three columns are measured, by the kernel's scheduler and the emulated network, and the last is the remainder.

| | computing | waiting for a core | on the wire | waiting for others | machines busy; stolen by their hosts | some process on disk |
|---|---|---|---|---|---|---|
| process to ready | 206 ms | 1,962 ms | | 1 ms | 59%; 7% | 1% |
| ready to lease | 77 ms | 1,611 ms | | 3,100 ms | the same | |
| a removal in calm | 2 ms | 17 ms | 93 ms | 52 ms | 50%; 9% | 5% |
| a removal under faults | 8 ms | 71 ms | 128 ms | 131 ms | 70%; 8% | 7% |

At the start, devices wait for enough vouchers to have started: the hubs had their leases at 16.5 s. In a removal they wait for the hops before them, and for their hub's turn.

**The verdict is a failure.** One chain, no loss, the quorum, members only, resumption and the transfers' hashes all held. But `cut-off` had 9 breaches of the 30 s, `tunnels` had 330, and `stable` had 12 for late or missing records.

## Why the last ones were last

- **In calm it was slower machines.** The report lists 110 stragglers of the start and the removals. Every one was on a machine that was over 90% busy, or lost a tenth or more to its host. For those that I read, the order had reached the machine within 0.5 s, and then waited there.
- **Under faults the product made the extra work that filled the machines.** Three of the twelve wide hubs died, with about 6,500 callers each. The table below shows what followed. A real laptop has its own core and would bear its share, but the hubs' load is real.
- **The eight breaches that the report lists were at three gateways.** Two of those had restarted at 115 s. Each 30 s ran out after the last step, when the lab's own sampling also filled the machines. At the third, [the order lay unread for 31 s](bugs/the-reader-of-removals-waits-for-the-node.md).
- **The ten longest silences all came from sites that pass only TCP 443.** They began 6 to 16 s after the hubs died. Only the twelve wide hubs listen on that port.

| | calm | faults |
|---|---|---|
| a hub's mean cores | 0.16 | 0.54 |
| a hub's mean sending | 4.3 Mbit/s | 10.7 Mbit/s |
| copies of one order that the median hub received | 12 | about 170 |
| the largest hub's peak memory | 319 MiB | 1,013 MiB |
| a roamer's sending | 3 kbit/s | 17 kbit/s |

The swarm played the same faults at the hubs' load and cut off in 0.72 s. It has no tunnels, and its packed devices are never late, so it cannot show late callers and late hubs feeding each other.

**What stands in the way,** in order: the work that a wide hub's death makes for the other hubs and for their callers; relays for TCP-only sites meanwhile; and 33 ms of processor for each removal at an ordinary daemon, which fills the lab's machines.
In calm, the 99% is within twice the limit, and the last device is not.

## What the hubs did after three died

**Measured.** The profiles add up nine surviving town hubs.

- The load began with the deaths, before the gateways were killed. It outlasted the hubs' return by 15 s.
- The 10 Mbit/s hubs went from sending 2.2 Mbit/s to 9.5, for 35 s. Their uplinks were full.
- **No device logged a budget.**
- A town hub went from 0.7 cores to 1.9.

| core-seconds | calm | faults |
|---|---|---|
| in all | 412 | 1,090 |
| `Roster.decoded`, largely within the next two rows | 40 | 197 |
| `overlay.Tick` | 44 | 174 |
| `replica.fetchFrom` | 10 | 74 |
| sending the overlay's checks and orders | 41 | 112 |
| receiving records | 6 | 43 |

TLS handshakes took only 24. Machines were full and lost each other at times, which adds faults.

**From the code.**

- A hub's budget never falls below a quarter of its declared uplink, and the largest budget is 128 kB/s. So **a hub that declares over 4 Mbit/s can have none.** Only the pacer and the window ran, and neither holds callers back.
- Each tick visits every peer and asks whether it is barred, under the links' lock. The roster's cache has 128 slots, for thousands of peers. `fetchFrom` also walks every link.

**Guessed.** Callers of the dead hubs made others late. Late hubs seemed to lack orders, so each caller sent one (`Repairer.Trade`), which would explain the 170 copies. Full uplinks then kept the retries going. Nothing counted their bytes by kind.

**To try, in order.**

1. Name budgets as parts of the declared uplink, so that every hub can have one. A needless budget once slowed a start, so test that.
2. Close barred peers' links when the view changes. Keep peers in a heap by due time, and walk only the links that claim news.
3. Have a caller wait a random moment before it sends a hub an order that another hub holds.
4. Count a hub's bytes by kind, and profile a thin hub.

## The runs before it

| run | what it showed |
|---|---|
| 6,027 daemons on 20 machines, 518ad1ca | Every check passed. The median cut-off was 0.59 s, and the worst 2.9 s. |
| 30,003 on 96 machines, c91551b6 | Every check passed, but the median cut-off was 3.5 s and the worst 11.7 s. Some hosts stole half of a machine, and the lab had left 45 daemons one core. A late hub was buried in TCP connections, and grew to 614 MiB. Those last two were [then mended](starting-100000.md). |
| 100,001 on 253 machines, 595d23be | All had leases about 4 s after the last process. **The rest was lost,** at a cost of 508 core-hours. |

**Wrong guesses.** Judging took 163 s among 30,000, and I accepted that one starved machine explained it. In fact two kinds of event went to every machine, and among 100,000 the checker never finished. I had also let my script end the run before any machine had saved a summary.
A second run of 30,000 would have shown this for a quarter of the price. [Each machine now saves first](timing-a-large-run.md), and the others are given back before one of them judges.
I also hoped that a short test would find the machines whose hosts steal. Several that it kept lost 40 to 54% later.

## One machine is no worse

`cutoff --daemons 1000` ran three times at each commit, in turn, on 32 quiet cores. The difference in time is within the noise.

| | 66a9f5b0 | 23408ea9 |
|---|---|---|
| the median cut-off, where the floor is 24 ms | 31.7, 30.3, 33.2 ms | 31.1, 30.7, 30.5 ms |
| the worst | 61, 47, 58 ms | 48, 47, 58 ms |
| bytes that a device receives for each removal | 7,900 to 8,200 | 6,500 to 6,700 |
