# A hub that is late, and a hub that relays too much

## The problem

Among 100,000 daemons, three wide hubs died and [the thin ones stayed full for 35 s](where-the-time-goes.md#what-the-hubs-did-after-three-died). I took the cause to be that a hub of over 4 Mbit/s could set no budget. That was true, and was the smaller part.

I reproduced it in the network simulator with [a scratch test](../experiments/slow-hubs/late-wide-hubs.patch). It has 4 wide hubs with 1,360 callers each, 12 hubs of 2 Mbit/s, and a removal every 5 s.
One wide hub dies, and the others become slower. At a slowness of 2 they are a quarter busy, so at 5 they can just keep up, and from 7 on they cannot.

These are kB a second at a slowness of 14, in the 5 s after the death.

| | before it | after it |
|---|---|---|
| a wide hub's orders | 168 | 955 |
| its checks | 88 | 227 |
| its entries; what it relays for others | 475; 288 | 0; 0 |
| a thin hub's own traffic | 34 | 247: handshakes 71, probes 65, checks 59, records 39 |
| a thin hub's callers | 34 | 525 |

**The loop.** A wide hub sends an order, and checks each caller that has not shown it in time. If the hub is late, that is every caller, since their own checks wait unread in its socket.
Each of its checks takes another copy of the order along, and is repeated every 0.25 s. So it spent all its time sending, for over 20 s. Its callers gave it up after 1 s, and moved to the hubs that they rank next, which are thin.
Those were filled by the moves, and no budget of theirs could have undone that. With 2,800 callers a hub, an order that was signed at a site with only TCP 443 had not left that site after 20 s.

## What was built

1. **A hub has an allowance of checks** (`overlay/peers/allowance.go`): one for every eight peers a second, and at least 200. Half is kept for first checks. While it runs out, callers have 2 s to answer.
2. **A hub that has run out, and whose timers or answers are late, names level 1** at once. It limits none of its own bytes. Its callers stop repeating orders to it, and make no spare links or dials.
3. **Callers wait for a hub that names any level.** They ask it every 2 s, and give it up after 10. That used to need level 3, which no wide hub could name.
4. **A wide hub whose uplink is full keeps to a quarter of it,** and names level 1. It has more callers in proportion, so each one's share need not change. No check has a new field, and release 66a9f5b0 reads that level.

Each row is one run of five removals. The last three columns are for the last 5 s.

| slowness | design | worst cut-off | longest silence; 99% | a thin hub's kB/s | its callers | a wide hub's links |
|---|---|---|---|---|---|---|
| 5 | before | 2.2 s | 12.9 s; 6.9 | 145 | 159 | 816 |
| 5 | rules 1 and 4 | 1.5 s | 5.2 s; 4.3 | 46 | 146 | 555 |
| 5 | all | 1.3 s | 4.4 s; 3.8 | 39 | 137 | 510 |
| 7 | before | 4.9 s | over 25 s; 24.7 | 326 | 314 | 539 |
| 7 | rules 1 and 4 | 3.3 s | 9.7 s; 7.2 | 107 | 149 | 650 |
| 7 | all | 2.3 s | 9.5 s; 7.5 | 76 | 142 | 516 |

So the allowance gains most. At a slowness of 14, rule 2 without rule 3 left a thin hub 195 kB/s, and with it 155.
A hub that names the level whenever its timers are 0.3 s late, with no order, gained nothing more and was dropped. The start took 4.25 s with each of these three designs, since a hub makes few checks then. With 2,800 callers the wide hubs did set a budget at the start, which took 8.25 s where it had taken about 8.5.

**Why a needless budget slowed a start.** I did not measure this again. A hub with any level let its links write only once in 10 ms between them, and that now holds only under a budget of 128 kB a second or less.

**What is left.** A hub with too little processor time still delays entries, by over 10 s at a slowness of 7. At 14 it relays almost nothing, so sites that have only its TCP port lose their flows. They still get their orders within 10 s.
In the case of 2,800 callers above, at a slowness of 8, an order now leaves the site with only TCP in 5 to 10 s.
The simulator's hosts read one queue in order and run their timers first, so it probably overstates the loop.

## Relayed data

[Laptops that relay more than the hubs can carry](bugs/relayed-traffic-keeps-signatures-apart.md) kept admins' signatures apart. The obvious cure is that the hub holds relayed data to what its uplink has left.
That fails where the downlink is as thin as the uplink, since the excess has crossed it before the hub can drop it.

So a hub that relays over 16 kB a second makes two checks a second. If the gauge says twice in a row that it is full, it gives every member the same **ration**, at first half of all that it was relaying.
The ration halves while the hub is full, and grows by a quarter each second once its queue is empty. The hub drops the excess, and tells the heavy senders, which then drop it themselves.
A relay that is not full keeps the fast path, and pays for one counter and those checks. Under a ration, relayed packets go through the routes, so the simulator runs the same code.

In the simulator, eight devices each send 1 Mbit/s through three hubs of 1 Mbit/s.

| design | devices without an entry after 10 s, of 24 | a light flow's longest silence | the hubs' capacity that tunnels got |
|---|---|---|---|
| before | 24 | over 25 s | 93% |
| the hub drops the excess | 24 | over 25 s | 9% |
| **and so do the senders** | 0 | 1.4 s | 63% |

On 35 real daemons, I added two more removals to `full-relays.yaml`, and played it once with each build, side by side. Before, two of the three never got their second signature under the load, and a flow was silent for 14 s.
With rations, each had its five signatures within 1.3 s and cut off within 1.7 s, and the longest silence was 1.4 s.

**The price** is the second row. A sender that ignores its ration, as release 66a9f5b0 or an altered daemon does, can still fill a downlink. So can a stranger, or a thief that has been barred.
At first the hub then held every ration at 4 kB a second, and gained nothing by it. I had accepted that, and a tester (a model) showed the harm: an honest server's flows were silent for 23 s, where the flood cost them only a third.
Now a ration that has left the hub full for 3 s at its floor is lifted. It rests for 20 s, and twice as long after each further failure, up to 5 minutes. Each new try still slows heavy senders for some seconds.
In the first minute of a simulated flood, an honest flow got 6% of its data through before, and 31% now. It gets 42% with no ration at all.
I chose the sender's ration over [repeating signatures as datagrams](../experiments/thin-hubs/lodge-again.patch), which would have left the log and the light flows stalled.

## What was not deleted

| without | what the simulator showed | why it stays |
|---|---|---|
| the count of callers | no change in the runs above | those end before a full hub's callers begin to leave, and only the count spreads callers in calm |
| timeouts that follow a hub's lag | no change | the allowance covers only callers. The lag also keeps a late hub from naming other hubs as silent, which 16 hubs cannot show |
| the wait for handshakes | seed 707443 passed 8 draws of 8 | it was built for real TLS and real connections' memory, where it [halved a start](starting-100000.md#what-made-the-tail) |
| the levels | not tried | they are now how a hub says that it is late, and the release reads them |

## One ordinary device as the only way out

A site finds such a way late once it has over 4,000 pairs of a device and a silent hub, or 1,600 by TCP. I lifted both limits. The order then came in time at a site of 70 with 30 hubs.
But a lost site of 100 with 40 hubs took 12,000 entries in its NAT, where it takes at most 5,200. A NAT keeps an unanswered dial for 2 minutes, so any round of under 30 s holds an entry for every pair and port at once.
A router that runs out of entries stops the whole clinic, so the limits stay.

## The runs

None of 12,000 fresh seeds missed `cut-off`, `leased`, `sealed` or `no-crash`. The aim was 20,000, and the machine had no room for more.

| commit | seeds | `site-load` | `hub-load` | `recovery` | `nat-entries` |
|---|---|---|---|---|---|
| 1a65f33a | 2,600 from 3,100,000 | 197 | 20 | 9 | 4 |
| 88174c0e | 3,200 from 3,200,000, and 6,200 from 3,300,000 | 688 | 97 | 44 | 25 |
| both, for each 1,000 | | 74 | 9.8 | 4.4 | 2.4 |
| [before](one-queue.md#the-runs), for each 1,000 | | 69 | 7.8 | 3.6 | 1.5 |

Each budget was missed a little more often than before. The seeds differ, and each gap alone is within chance, so this neither shows nor rules out a small cost.
