# What a large removal costs, and what waits behind it

## The problem

Among 30,000 daemons, at 9ee9c0cb, a removal of 300 took 3.1 s to reach the last gateway, and a theft a second later 4.2 s. A region that had missed the 300 took 11.4 s.
A removal of 5,000 took 1.6 times as long as at 66a9f5b0, and 6 to 8 s at a hub of 10 Mbit/s.

I expected queues on the network. For the 300 that was wrong. The swarm, whose devices take no time, barred them in 0.65 s and the theft in 0.55 s, and 73 real daemons did as well.
Profiles of the 30,000 showed that the cause was work at each device, with 40 devices on a core.

Unless a table says otherwise, its builds ran side by side, each on eight cores of a quiet machine, with three seeds that I had not tuned on. A cell has one figure for each seed.

## Naming 5,000 devices

The fast path decoded each member for its name before it passed the order on. It now reads only the name, and only afterwards. `BenchmarkMassRemoval` closes the gate on 5,000 keys in 4 ms.

| `mass-removal` with shorter waits, in s | the 5,000 | the theft behind them |
|---|---|---|
| 66a9f5b0, on three other seeds | 1.8, 1.8, 1.4 | |
| 9ee9c0cb | 2.8, 2.5, 2.7 | 1.4, 1.8, 1.1 |
| before this change | 2.2, 2.0, 1.8 | 1.3, 1.7, 1.4 |
| with it | 1.4, 1.2, 1.3 | **1.9**, 1.8, 1.3 |
| with all that follows, and the day's other work | 1.0, 0.8, 0.9 | 0.8, 0.8, 0.7 |

By itself it did nothing for the theft, which waits for the work that follows the gate. On the three other seeds, a build close to the last took 1.0 to 1.2 s, and its theft 0.6 to 1.2 s.

## A list goes with its order

An order used to name its list by a hash if that had been proposed 3 s before. The swarm gives all signatures at once, so it never met that case, and people always do.
A device that was away then needed a link for the list, and a lost copy was repeated only after 3 s. Each light device pulled the list when the fourth admin signed.

A list that fits datagrams now always goes in them, and is repeated at each check. Light devices are not sent it ahead. It costs a second datagram for each copy.

| `experiments/spread/leavers-by-hand.yaml`, in s | its second removal of 300 | a region's return |
|---|---|---|
| 9ee9c0cb | 0.36, 0.36, 0.39 | 1.02, 1.00, 0.69 |
| before this change | 0.37, 0.35, 0.38 | 1.04, 1.01, 0.85 |
| with it | 0.37, 0.35, 0.38 | **1.32**, 1.01, 1.00 |
| with all that follows | 0.36, 0.35, 0.36 | 1.19, 1.03, 0.67 |

**That shows no gain,** which I had not expected. My guess is that with 73 daemons the hubs bring a list by link at once. The change saves each light device a pull, and answering those took 0.1 s at each hub among 30,000.

Among 30,000, the last returning device on a machine with cores to spare then took 0.49 s, and the last on any machine, after any absence, 4.8 s. The run before had given 2.7 s for the region. Other changes share in that.

## The work at each device

`experiments/spread/cost-of-leavers.yaml` removes 300 of 100,000 members six times. A cell is the processor time for one removal with its entry, in ms. Each row adds to the one above.

| | a laptop | a lone laptop | a gateway | a hub |
|---|---|---|---|---|
| before | 89, 86, 99 | 104, 101, 101 | 238, 266, 260 | 317, 349, 343 |
| the two changes above | 88, 82, 97 | 99, 101, 104 | 231, 258, 228 | 323, 319, 331 |
| a batch is written in pieces; rosters are compared leaf by leaf; no list ahead; [no decoding of the log](bugs/hubs-read-the-whole-log-after-a-large-removal.md) | 87, 83, 92 | 86, 87, 96 | 153, 164, 162 | 220, 229, 236 |
| the lookups keep their hints to the removed, and the replica does not copy its writes | 74, 74, 83 | 85, 84, 83 | 152, 155, 149 | 210, 218, 237 |

The last two rows had my first fix for the log, which read none of it. The changes within a row were not timed apart, and the last row has other work of that day in it. Among 30,000, a profiled laptop's 13 s around the removal fell from 275 ms to 136, and the mean of all laptops only from 175 to 150.
So a profile overstates the collector, which the profiler feeds. A kept hint costs 12 bytes for each removed device until a restart.

**What stands in the way.** The limit is a few microseconds for each key, and a laptop spends about 250. The membership's tree has leaves of up to 4 kB, and 300 keys fall in about 740 of them.
Each is copied, hashed and stored, which is 1.5 MB and about 22 ms, and every second or third such removal makes the database write all its 15 MB afresh. The collector takes up to 27 ms, and the seal 4.
Nothing else is over 3 ms. The gate itself takes 4.5 ms, and the 300 lines of log under 1.

Storing the leaves late, and replaying entries at a start, would save about 15 ms. I did not build that, since it changes what a database must hold to open.
The last five of the 30,000 were on two machines that had 350 daemons each, and lost a third to a half of their time to their hosts. With cores to spare, the 300 took 1.2 s, and the theft 0.8 s.

## 5,000 keys at a hub of 10 Mbit/s

I traced each message of one hub in `experiments/spread/six-hubs.yaml`, with 5,000 keys and all signatures at once. The [earlier guess](packing-lists.md#what-is-left), that the window overflows the router, was wrong for that build: the window hardly opened for 1.8 s.
A caller that lacks the list cannot show that it has the order. So the hub sent every turn's copy and a repair, which was 1.1 MB beside 2.4 MB of lists. A busy hub now tells only its linked callers for the first 2 s.

A window that opens faster then did fill the router, which dropped all four copies of the theft's order for some callers. So for 0.48 s after any order, a hub's links have a quarter of their window.

| the last device, in s, on ten cores | the 5,000 | half of the devices | the theft |
|---|---|---|---|
| 9ee9c0cb | 6.4, 6.3, 6.4 | 3.3, 3.2, 3.2 | 0.46, 1.09, 2.95 |
| with the faster window | 6.1, 5.4, 5.7 | 3.1, 2.9, 2.9 | 2.19, 1.23, 1.97 |
| and both changes | **7.3**, 5.1, 5.6 | 2.8, 2.6, 2.6 | 0.46, 1.57, 1.17 |

On the seed that I tuned on, the first change alone took the 5,000 from 6.7 to 4.9 s and the theft from 1.2 to 2.9 s, with the faster window. The second then gave 6.1 and 0.7 s.
The cost is that a caller whose one linked hub lies, or is dead, hears of such a list up to 2 s later.

**The 2.5 s is still missed.** The uplink is now full from 0.7 s on, and carries about 6 MB before the last caller has the list:

| MB | what |
|---|---|
| 2.5 | the lists, of 12 kB each |
| 0.7 | the entries, which share the window with the last lists |
| 0.6 | the theft's order |
| 0.6 | the removal's own order, by datagram and by link |
| 0.5 | checks |
| the rest | headers, and what was dropped and sent again |

Two remedies were not built. Serving the oldest message first would put lists ahead of entries, but a theft's proposal would then wait seconds behind them.
A list of ranks takes 5 kB where the two ends hold the same log, and would save a second. Release 9ee9c0cb cannot read one, so it needs a way to say who can.
