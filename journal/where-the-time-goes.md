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

## The hard scenario, before and after the work on the tail

`health-system-hard` adds a removal of 300 with a theft behind it, a region that returns, a carrier that renumbers and a server of 3,000 clients. [The reports](runs/) have each role's figures.
The limits are counted [as before](#the-first-run). That of an entry is in [its own file](the-last-entry.md). A removal of 300 adds 4.5 ms at each hop, and a return needs a round trip to a hub.

**Before:** 30,003 daemons on 112 machines, at 7342cc2d. Hosts took 7%, and every check passed. I did not play that commit among 100,000, which costs four times as much.

| phase | the limit | half | 90% | 99% | the last | with cores to spare |
|---|---|---|---|---|---|---|
| start: the first process to a lease | 8 s | 10.6 s | 18.1 s | 24.4 s | 32.1 s | |
| calm: the signature to a bar | 0.35 s | 0.12 s | 0.18 s | 0.42 s | 2.9 s | 0.81 s |
| to the entry | 0.7 s | 1.5 s | 2.1 s | 2.9 s | 6.0 s | |
| faults: to a bar | 0.35 s | 0.12 s | 0.24 s | 0.52 s | 4.9 s | 4.0 s |
| to the entry | 1.2 s | 1.5 s | 2.3 s | 3.4 s | 10.4 s | |
| 300, or a theft behind them: to a bar | 0.37 s | 0.29 s | 0.83 s | 1.6 s | 4.2 s | 2.4 s |
| to the entry | 0.7 s | 5.5 s | 8.3 s | 11.9 s | 24.6 s | |
| a return to its bar | 0.1 s | 0.24 s | 0.63 s | 1.1 s | 3.5 s | 1.5 s |
| a flow's longest silence | 2 s | 1.0 s | 4.0 s | 5.0 s | 7.0 s | |

That chose the work. In calm every last device was on a machine whose host had taken about half its cores, and [the order waited there behind other work](crowded-cores.md). The 300 were slow for [the work at each device](large-removals-among-100000.md), and not for the network as I had expected.
The only tail on healthy machines was [the renumbering](ways-to-the-last-device.md), and the silences were [the server's restart](restarting-a-server.md).

**After:** 100,001 daemons on 232 machines, at 9d46fe87. I took 256, and left out the 24 whose hosts took most in a test of 30 s. Hosts still took 12%.

| phase | the limit | half | 90% | 99% | the last | with cores to spare |
|---|---|---|---|---|---|---|
| start: the first process to a lease | 17 s | 20.0 s | 35.8 s | 52.3 s | 94.9 s | |
| calm: the signature to a bar | 0.35 s | 0.18 s | 0.37 s | 0.90 s | **8.1 s** | 0.81 s |
| to the entry | 0.7 s | 2.1 s | 3.4 s | 10.3 s | **97 s** | |
| faults: to a bar | 0.35 s | 0.19 s | 0.41 s | 1.3 s | **9.9 s** | **3.1 s** |
| to the entry | 1.2 s | 2.7 s | 4.8 s | 18 s | **65 s** | |
| 300, or a theft behind them: to a bar | 0.37 s | 0.43 s | 1.1 s | 2.6 s | **7.4 s** | **2.7 s** |
| to the entry | 0.7 s | 7.5 s | 12.9 s | 34 s | **87 s** | |
| a return to its bar | 0.1 s | 0.18 s | 0.49 s | 1.0 s | **8.5 s** | 1.1 s |
| a flow's longest silence | 2 s | 0.94 s | 5.8 s | 9.9 s | **16.5 s** | |

An entry's last times end with the run, for devices that never had it. "With cores to spare" keeps only about half of these bars.

| up to the 90%, in ms: before; after | computing | waiting for a core | on the wire | waiting for others | some process on disk |
|---|---|---|---|---|---|
| calm | 1.3; 4.6 | 5.6; 13 | 80; 98 | 23; 61 | 3; 6% |
| faults | 1.4; 5.4 | 7.5; 14 | 78; 103 | 33; 64 | 3; 7% |
| 300 | 74; 117 | 49; 60 | 89; 108 | 96; 143 | 2; 4% |

**The lab's verdict is a failure.** One chain, no loss, the quorum, members only, the 30 s, resumption and the hashes all held. But `tunnels` had 12 breaches. One machine gave no record, so its 451 devices were not checked, and another's lacks the last samples.
I judged the same records again without the 68 machines that lost over 15% on average. Among the other 69,849 devices there was one outage, of two probes. In calm the last bar came at 1.2 s in the median removal and 3.1 s in the worst, and the last entry at 10.7 s.

**The tail is still the lab's.** These are all the runs, with each removal's last device. Each had other machines, so only large differences mean anything.

| seconds: all devices; with cores to spare | 30,000, 7342cc2d | 30,000, 8c22dcf0 | 100,000, 29f87fb4, the easier scenario | 100,000, 02e78877 | 100,000, 9d46fe87 |
|---|---|---|---|---|---|
| taken by hosts, in calm | 7% | 9% | 5% | 9% | 13% |
| calm: the median removal | 0.81; 0.43 | 0.82; 0.47 | 1.4 | 6.1; 0.54 | 5.0; 0.60 |
| calm: the worst | 2.9; 0.81 | 1.2; 0.62 | 3.3; 1.6 | 12.5; 0.81 | 8.1; 0.81 |
| three wide hubs die | 0.67; 0.52 | 1.9; 0.77 | 4.5 | 4.2; 0.74 | 9.9; 1.2 |
| a carrier renumbers | 4.9; 4.0 | 2.5; 2.5 | | 9.4; 2.9 | 3.3; 3.1 |
| a theft behind 300 | 3.5; 1.6 | 2.0; 0.80 | | 11.8; 2.5 | 6.5; 1.9 |
| a return | 3.5; 1.5 | 4.8; 0.49 | over 30 | 5.2; 0.62 | 8.5; 1.1 |
| breaches of `cut-off`; of `tunnels` | 0; 0 | 0; 0 | 5; 15 | 0; 11 | 0; 12 |

**Over all devices, both new runs of 100,000 are worse in calm than the old one.** Their hosts took about twice as much. But I cannot rule out that raising the priority hurts where 450 daemons do it at once: it costs each 3 to 9%, and the labs lost thousands of heartbeats where they had lost 540.
Only two runs on the same machines could tell, and I could not afford a third.

**What stands in the way,** in order:

1. **Hosts.** The median machine lost a third of its cores for some seconds, and the worst lost 46% throughout. Such a machine is 80 to 90% busy with idle daemons alone. Neither a test of 12 s nor one of 30 s found them all.
2. **A laptop is no cheaper.** It uses 0.006 of a core in calm, as it did, which is 30 ms for each removal against a limit of 6. On those machines it cannot keep up with an entry every 5 s.
3. **A removal of 300** makes each device rewrite 1.5 MB of its membership.
4. **An idle roamer with a new address** is found only at its next check, up to 2.5 s later.
5. **A restarted server** spends 0.6 ms on each client. That makes most of the silences of over 3 s.

### The co-op, before and after

| 9,800 daemons on 35 machines: median; worst, in seconds | 7342cc2d | 9d46fe87 |
|---|---|---|
| taken by hosts | 2 to 3% | 14 to 16% |
| calm | 0.49; 2.0 | 0.67; 0.87 |
| calm, with cores to spare | worst 0.57 | 0.38; 0.47 |
| faults | 0.52; 2.9 | 0.87; 2.5 |
| faults, with cores to spare | worst 2.9 | 0.38; 0.54 |
| faults: the longest silence | 26.8 | 8.2 |

The first calm run missed the scenario's limit of 2 s by 12 ms, on a starved machine. The other three passed every check. Both of the co-op's untraced tails came again with the seed: [the satellite site](ways-to-the-last-device.md), and [the silent flow](bugs/caller-cannot-find-a-site-with-no-holder-left.md).

## The easier scenario, at 29f87fb4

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
