# Moving a flow before a timeout runs out

## The problem

When hubs died at peak, satellite sites' flows were silent for 12 s. A site that got a new address and only TCP 443 was silent for 23 s. Removing a border silenced its neighbours' tunnels for up to 0.74 s.

A search waited one timeout before it probed the old route, another before it tried anything else, and then tried one way in each round. A timeout by satellite is 1.5 s.
A device kept handing packets to a hub by UDP for 24 s after it had last heard that hub. It never asked again for the record of a peer's gateway. It knew a far border only by a short id, so it did not see that border's removal.

## Options

| option | verdict |
|---|---|
| probe a second route for every tunnel, all the time | its cost grows with the tunnels, and idle pairs would no longer be silent |
| always send by two relays | it doubles the load on the thinnest uplinks |
| shorter timeouts | a full queue would move tunnels for nothing |
| while in doubt, copy packets to ways taken from the peer's record | **chosen.** A false alarm costs up to 64 KiB, and changes no route. Only the paths to the spare hubs are kept open, and tunnels share those |

## Figures

Longest silence of any flow, in seconds, on a shared machine. Each figure is one run.

| build | `relay-dies`: one hub | two at once | `new-address-and-443` |
|---|---|---|---|
| before | 7.0, 5.3 | 11.0, 10.8 | 9.7, 9.8 |
| one spare, four ways in a round, and going round a hub in doubt | 2.5 | 3.1 | 2.9 |
| two spares | 3.1 | 2.6 | 2.9 |
| a one-way flow is checked without waiting for three packets | 2.7, 2.6 | 3.3, 1.9 | |
| a hub in doubt is no spare | 2.6, 2.2 | 2.7, 2.7 | |

Probing four ways at once costs most when every flow fails, as under overload or at a thief. On four saturated cores, `udp-blocked` took 231 s of processor time against 190 before, and missed its 2 s limit by 0.6 s.
Other changes lay between those two builds. Such rounds now share a budget, which left the figures above as they were: 2.7, 2.7 and 2.7.

The three changes of the second row were not measured apart.

A one-way flow sets the floor. Its sender learns of a fault only by asking, which it does 1.0 to 1.4 s after the last answer. That answer was 0.3 s old when it came, and the next is overdue after 0.95 s.
A server with many peers asks less often, up to every 12 s, so its one-way flows still move that late. Flows with replies do not depend on that.

## A removed relay

Packets inside a relay when it is removed are authentic, and the receiver could safely take them for a moment longer. That would make "nothing from a removed key" depend on a timer, so it was not done.
The sender keeps its last 128 relayed packets instead, and sends the newest again. Four flows of 50 packets a second then lost none when their hub was removed, and ten lost none through six removals of borders.
Batches of over four packets are not kept, so that bulk transfers pay for no extra copy.

## One hub, and two families

A lookup skipped the holders that did not answer the asker, though a relay could reach them. A laptop with only TCP 443 never found 3 to 11 of 20 servers, and now finds all in 1.5 s.

Two hubs always wrote straight to each other, even when one had only IPv4 and the other only IPv6. Among nine such hubs, 19 of 99 readings of `status` said that a gateway was not answering.
Preferring relays that have both families made that worse, 56 of 99, because a hub's own messages never came to that choice. With those included, it was 0 of 99. Five hubs had not shown the fault at all.

## When the best hubs die at peak

The simulator's traffic was even and mostly stayed on its LAN, so I added a fault. One laptop in five calls a server, of which the first gets a third of the flows. The quarter of the hubs that relay most then die, and an order is signed at the same moment.

```sh
qmesh-lab reach --size wide --hubs 28 --lease 48h --fault 'best hubs die' --seeds 1:4
```

That has the co-op's 140 sites and 28 hubs, and about 560 devices. With all 9,800 the simulator took 33 GB and had not finished starting them after four minutes, since each device holds a membership of its own.
A gap is the time between two replies, and so includes the flow's own half second.

| build | worst cut-off | gaps over 2 s, of 620 flows | longest gap | longest by satellite, of 33 |
|---|---|---|---|---|
| before | 0.93 s | 55 | 4.0 s | 4.5 s |
| a relayed flow is doubted after two packets, and checks do not count as its replies | 0.57 s | 12 | 2.6 s | 4.3 s |

The cut-offs differ by chance. The longest gaps came from the order itself. It has every tunnel checked, and an answer retraces its question, so the caller took its tunnel for sound while the server still sent to a dead hub.
The gap by satellite misses its target, and was not traced.

`scenarios/reach/hubs-die-at-peak.yaml` is the same on 58 real daemons, with one-way flows.

With `--size crowded --fault 'top tier dies'`, a large site's gateway and all its borders die together. One seed gave a cut-off of 1.2 s and a longest gap of 1.9 s, so a silence of 6 s that was once seen on real daemons remains unexplained.

## One-way flows, over many seeds

On real daemons `relay-dies`, `new-address-and-443` and `hubs-die-at-peak` missed their 3 s in four runs of nine, by up to 0.7 s. Single runs had hidden that. So I put the first two in the simulator, where 30 seeds take five seconds.

| change, each on top of the last | new address: seeds over 3 s; median; worst | two relays die: the same |
|---|---|---|
| before | 9; 2.6; 9.8 | 1; 2.1; 3.2 |
| a one-way flow is checked after 0.6 s, counted from the question | 12; 2.6; 9.9 | 1; 1.7; 3.2 |
| a site checks its tunnels as soon as a border has a connection | 3; 2.2; 4.0 | the same |
| a device's record always names its gateway | 2; 2.1; 3.3 | the same |
| those checks also go by that border, and its new hub (60 seeds) | 1; 2.0; 4.0 | 1; 1.7; 3.2 |

The caller had only the site's old records, and the new ones took up to 9 s to reach it. The site knew all along that it had a new way out, and the other ends' records were still good. So the end that moved now calls.
Probing faster, my first guess, gained nothing there.
On real daemons all nine runs then passed, with worst silences of 2.3, 3.0 and 2.0 s. They stay out of CI, since one failure in 60 is too many there.

## An uplink that returns

`uplink-returns` allows 500 KB. In turn on four shared cores, release 58bc3ff took 633 KB and the build with tiers 797. Every device of a lost site is looking for hubs, and finds them in the same second.
Each then named them in its record and dialled them 1.5 s later, before word had come down the tiers that the borders had hubs again. Such a device now waits 4 s, and calls itself a border only once it has a link. That gave 415 KB. Each figure is one run.

`thin-site-starts` took 470 and 516 KB, against its limit of 250. `big-site-no-gateway` saturated the four cores with either build, and its worst cut-off was 4.9 and 3.2 s.
