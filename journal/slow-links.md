# Keeping a call clear beside an upload

## The problem

Behind a modem of 10 Mbit/s that queues 300 ms, one CUBIC upload added 300 ms to a call's round trip, as it does with Nebula and wireguard-go. qmesh also erased the DSCP by which a router could have put the call first.
A prototype showed that a queue for each flow gains nothing by itself (309 ms), since the queue is in the modem. Held just under the modem's rate, it gave 2.3 ms. So the work is in knowing the rate, which no clinic will type in for every laptop.

## What others do

cake-autorate runs on the router. It pings outside servers 20 times a second, cuts by up to a quarter when three of six probes are 30 ms late, and stays between rates that its user gives. qmesh has no outside server and no given floor.
LEDBAT++ sets a window by the delay over a base, with multiplicative decrease and periodic slowdowns so that a latecomer finds the true base. It is meant to yield to other traffic, which a clinic's images must not.

## The design

Each tunnel learns its own rate. So one slow peer slows no other, a download is shaped by its sender, and two tunnels of one device share a modem as two devices do.
Probes are ordinary messages on a channel of their own, and give one-way delay and the bytes delivered. A tunnel that has seen no queue pays a few atomic operations for each batch.
[The manual](../docs/guides/uplinks.md) has the rules. Queued packets are kept in the clear and judged again, so that a removal needs no code here.

## What was tried

These figures are from the model in `shaper`'s tests: one FIFO, and CUBIC without HyStart. Each row adds to the one above. Shares are of the whole link.

| change | gain | what it left, or cost |
|---|---|---|
| cut to 93% of the delivered rate once a queue has stood for 35 ms, and climb again | p99 16 ms, at 0.97 | a delay that jumps by up to 80 ms left 0.09. A rival behind a 30 ms buffer left 0.13 |
| stay free until the queue is 25 ms longer | that rival leaves 0.49 | |
| raise the threshold by measured jitter | 0.09 became 0.74 | one stall of a real machine raised it for 10 s, so it takes two |
| give up by a running balance of time over and under the threshold | a rival that came first left 0.01, and now 0.10. Plain TCP gets 0.19 | |
| try again at multiples of 20 s by the time of day, with no backoff | 36 of 36 groups of 3 to 20 devices settled within 40 s. With backoff, many were still taking each other for rivals after 20 to 80 s | |
| let the floor of half the peak sink under any long queue. **Not kept** | groups settled sooner | a rival left 0.02 to 0.06 |
| halve the rate to drain the queue only at the first two cuts | 0.10 became 0.19 | |

That version shipped first, and `experiments/slow-links/quick-cuts.patch` brings it back. **A tester then starved it:** 0.28 Mbit/s against 3.48 unshaped, on a satellite link with 120 ms of jitter.
The model had shown no such thing, because its jitter never happened to strike in slow start. There one spike set a tiny rate. Probes then came so seldom that the test for jitter, a fall nearly as fast as time, could never pass.

| change | gain | cost |
|---|---|---|
| jitter is a leap that a fall undoes, at any spacing. A queue must last 0.4 s and six probes, unless a climbing rate slowly filled it. Fruitless cuts do not add up | that link: from 0.07 to 0.9. A rival that starts at the same time: from 0.17 to 0.43, where plain TCP gets 0.45 | an upload's first second disturbs a call more. Eight devices on one modem often no longer settle |
| also cut at once after six steep rises in a row, and trust later cuts sooner. **Not kept** | the start's p99 fell only from 299 to 275 ms | 0.05 to 0.3 of the link under jitter |

These were not measured one by one. The choice was for throughput: a tunnel that fails to shape is as good as the last release, and one that is starved is worse.

## Holding ground against a rival

On real daemons the tester then got 3.4 Mbit/s against 3.8 on that satellite link. But beside a steady CUBIC rival that came later, the tunnel got 2.5 against 6.15 unshaped.
The tunnel did compete after 4 s, but with little left. CoDel had trimmed its flow's window from 193 packets to 69 in the model, and CUBIC takes minutes to win that back from a full queue.

These are the tunnel's shares of 10 Mbit/s over 40 s in the model, as means of 8 or 16 starts. The second rival sends for 2 s in every 5. Each row after the third adds to the third.

| change | a steady rival | bursts | verdict |
|---|---|---|---|
| no shaper, which starves the rival | 0.79 | 0.91 | |
| before | 0.32 | 0.52 | |
| a TCP flow may keep 250 ms of queue in the daemon | 0.56 | 0.55 | kept |
| lift the limit when the queue leaps or the share falls, and learn it afresh | 0.52 | 0.53 | no gain |
| the same, with 1.5 s of patience in place of 4 | 0.57 | 0.67 | groups settled less often |
| **compete once the cuts have left under 70% of the share and over 70% of the queue** | 0.57 | 0.73 | kept. Groups settled as often as before |
| the same with 85% and 50% | 0.63 | 0.80 | the test of five devices failed |

Five devices that start 3 s apart have settled 40 s later in only 3 of 8 starts, both before and after. So that test, which is one such start, shows less than it seems to.
In three runs on real daemons, the tunnel got 91 to 107% of what the fourth release got beside the steady rival, and 88 to 96% beside the bursts.
The cost is that a bulk TCP flow's own packets wait about as long as they would in the modem. Other flows do not wait for them.

## Thin links and satellites

Those two fixes left three faults on real daemons. The model showed none of them as it stood, so each began with a trace of every echo.

- **At 1 Mbit/s a call's p99 was 150 to 222 ms.** The benchmark's modem, like a provider's limiter, is a token bucket. Its 4 KB hid the queue while the rate climbed ever faster, to 1.5 times the link's.
  The steep queue then looked like jitter, and waited 0.4 s for proof. A bucket in the model raised its p99 from 50 to 134 ms.
- **A satellite link that fell to a twentieth of its rate for 10 s was regained late.** The tunnel learnt the low rate. It climbs once a round trip, so it kept that limit for up to 7 s too long.
- **Over 600 ms the p99 was 302 ms.** All of that is the end of slow start, which comes after 5 s there and fills the modem for about a second. From 10 s on the p99 is about 70 ms.

Each row is one change to the code at 2df6ef47, over 16 to 100 starts of the model. The first figure is the median p99 at 1 Mbit/s with a bucket. The second is the mean share of the satellite link over 40 s.
`experiments/slow-links/options.patch` applies to that commit, and `X=eG go test -v -run Sweep` in the package tries the options with those letters.

| change | letter | ms | share | verdict |
|---|---|---|---|---|
| no shaper | | 300 | 0.41 | |
| before | | 134 | 0.34 | |
| **a leap that the excess rate explains is not jitter** | e | 71 | 0.34 | kept. Noisy runs on real daemons had hidden this gain once before |
| climb steeply only once 8 KB more than the share has passed | b | 56 | 0.33 | beside a rival's bursts, one start in 100 kept 0.13 of the link, where the worst had been 0.47 |
| e, and hold 1.1 times the share while there is a queue | eH | 51 | 0.33 | a link that got faster while its delay rose by 10 to 25 ms gave 0.48, against 0.76 |
| **hold that rate only while the queue grows** | G | 74 | 0.33 | kept. With e it gives 52 ms, and no case's mean share fell by more than 0.01 |
| let packets wait two round trips longer in the daemon | l | | 0.51 | real TCP gained little: 4.9 Mbit/s against 4.7 |
| let TCP keep a round trip of queue, or drop nothing while the rate is over the share | r, n | | 0.34 | no gain. The guess that CoDel's drops were the cost was wrong |
| compete until the next retry, once a far path delivers under a quarter of its peak | c | | 0.35 | the retry can fall inside the fade |
| **the same, for 20 s more** | C | | 0.41 | kept. Calls have no protection meanwhile |
| on a far path, cut after four evenly spaced echoes of a growing queue | S | | | the start's p99 fell from 294 to 118 ms, but the worst start under jitter got 0.48 of the link, against 0.80 |

With the three kept changes, one real run in three still got only 60% of the unshaped rate. In the model, a fade during slow start did the same, since there was no peak yet.
So the tunnel now compares with the best rate that the path has lately delivered, limited or not. That raised the worst of 32 fades from 0.24 to 0.36, and of gradual ones from 0.26 to 0.40.

On real daemons at 1 Mbit/s, three alternating runs gave 51, 77 and 85 ms, against 138, 203 and 336 before, all at 0.80 Mbit/s. The host was busier in the old code's runs.
Through the fade, 33 of 39 uploads got 5.1 to 5.5 Mbit/s. Seven had got 4.0 to 5.0 before, and the unshaped release got 5.3 to 5.5 in 11 of 13.
Five got 2.5 to 3.1, as did the other two unshaped ones. They were slow from their first seconds, before any limit was set. Where the window was traced, TCP had left slow start early on the busy machine.

## Later uploads, and groups

A tunnel forgot its rate after two idle minutes, so nearly every study began by filling the modem. Now a device recalls, for an hour, the last rate that it was sure of for each peer.
On real daemons (`BenchmarkSlowLink/again/auto`, on a busy machine), a call's p99 in the first 5 s fell to 20, 40 and 41 ms. It was 86, 88 and 95 at 7342cc2d, and 86, 88 and 90 in release 9ee9c0cb. All got 8.8 to 8.9 Mbit/s.

These are from the model, at 10 Mbit/s and 40 ms after a pause of 5 minutes. The share is that of the first 10 s, if the link has become ten times as fast meanwhile.

| | the call's p99, ms | share | verdict |
|---|---|---|---|
| before | 299 | 0.95 | |
| keep the tunnel's limit for an hour | 19 | 0.89 | a real tunnel is gone after 200 idle seconds |
| recall 93% of the last share | 19 | 0.79 | it climbs gently at first |
| **recall 105% of it** | 19 | 0.90 | kept. A faster link costs one upload half a second |
| be sure after one cut, which also covers satellites | 19 | 0.82 to 0.89 | a satellite link that had become five times as fast gave 0.25, against 0.66 |

Devices that upload together still settle badly. These are the parts of a call's packets that waited over 100 ms, in 24 starts of the model. Recalled rates changed nothing for three devices.

| | 2 devices | 3 | 5 | 3, started 3 s apart |
|---|---|---|---|---|
| as it is | 8% | 52% | 76% | 43% |
| go on cutting while the queue is shorter than at the first cut | 3% | 46% | 79% | 35% |
| at a retry, cut even if probes are far apart | 8% | 45% | 71% | 43% |
| both, and drain at each such cut | 7% | 40% | 74% | 29% |

None was kept. `experiments/slow-links/starts-and-groups.patch` applies to 447bf5fd, and `X=adc go test -v -run TestY` in the package runs the last row.
In one of two traces, the last device to start took 40 ms of the others' queue for its base delay. It stayed free, and the others took it for a rival.

## Still open

- One of those 39 uploads got 1.7 Mbit/s. It was not traced, and the 36 traced ones that followed did not repeat it.
- A tunnel that has not yet measured a satellite's full rate learns the faded one. In the model, a fade in an upload's first 3 s leaves 0.25 of the link, against 0.37 to 0.45 unshaped.
- Three devices that start together had a p99 of 284 ms or more in six runs of six, before and after these changes. An earlier set of runs on another machine gave 32 to 87 ms.
  In the model a third of such starts fail, with or without the rule that competes early.
- Devices on one LAN could tell each other that they are cutting, and would then not have to guess who is a rival. That should settle large groups.
- Shaping at 10 Mbit/s took 27% of a core at the sender, against 13%, in one run on a virtual machine where waking is dear. It wakes for nearly every packet.

## Marks

Orders carry AF41, as WireGuard's handshakes do. Route probes carry it too, so that a network which drops the mark fails the route and the device falls back to TCP, rather than losing only its orders.
ECN goes on the outer packet only if the peer's handshake says that it reads it, since release 58bc3ff would discard a router's mark.
RFC 6040 drops a packet that is marked without having asked. A tester's router marked every packet, which silenced a tunnel for 22 s, so after two such packets a peer's marks are ignored.
