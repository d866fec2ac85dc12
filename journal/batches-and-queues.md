# Batches, and a thread for each queue

## The problem

[Our benchmark](data-path.md) flattered us. It ran Nebula with its offloads off, and veth handed us datagrams already joined. With that mended, qmesh carried 0.2 times what Nebula did
when datagrams arrived one by one, and 0.3 times with three flows of small packets.

Gains here are paired: all programs stay up, and each round loads them in a random order. Two builds that should be equal gave ratios of 0.87 to 1.11, so less than that is not proven.
Triples are three runs of five rounds on an idle machine of 32 cores. Other figures are from six cores of a busy one.

## What each change gained

| change | case | gain | kept |
|---|---|---|---|
| read all waiting datagrams, and join equal ones as the kernel would have | one stream, no GRO | 3.2, 3.5, 3.3 | yes |
| that, and each batch grouped by flow | three flows of 64 bytes | 3.9, 4.0, 3.8 | yes |
| both | TCP that the kernel joins | none | |
| a thread for each queue | see below | 0.54 to 1.8 | no |
| six nftables chains for an arriving packet, in place of twelve ([the patch](../experiments/guards/fewer-chains.patch)) | no GRO; one small flow | 1.04; 1.01 | no |

Grouping does nothing to a single flow, so the first row is the reading alone. I did not measure grouping without it.

**Reading** makes one system call for each datagram, into one buffer of 123 KiB. `recvmmsg` needs 64 KiB behind every datagram, since the kernel may have joined any of them, and that is 4 MiB for each reader.
It would also hide the kernel's time stamp of all but the last, by which [late packets](late-packets.md) are dropped. I did not build it. Reading is 26% of the receiver's core with no GRO, and four fifths of that is inside the kernel's own receive.

**Grouping** is a counting sort on a hash of the addresses and ports. A packet with no ports stays in its place, because the gate judges a fragment or an ICMP error by a packet before it.

**Under overload** a batch may cost the cut-off a little. These are three runs of `BenchmarkOverload` in turn, where a server has a tenth of a core and is stopped for 50 ms at a time. The target for a cut-off is 100 ms.

| who floods | worst cut-off in ms: before; after | carried a second: before; after | the nurse's packets, %: before; after |
|---|---|---|---|
| five members | 19, 30, 28; 55, 38, 27 | 7,900; 11,400 | 96, 94, 96; 95, 97, 93 |
| a thief | 14, 19, 4; 8, 39, 19 | 3,600; 6,100 | 98, 97, 98; 96, 97, 99 |
| a stranger | 19, 19, 12; 40, 15, 19 | | 92, 91, 93; 97, 99, 98 |
| a stranger, from 500 ports | 36, 19, 20; 35, 20, 36 | | 84, 79, 88; 74, 93, 84 |

The median of those cut-offs rose from 19 to 31 ms, and every row's ranges overlap. One pair of runs on the busy machine showed no rise.

## A thread for each queue

A bare tunnel with hand-written AES had carried 1.5 times as much with one thread for both directions, and 2.1 times that with four. So I built it in full: it is in [experiments/loops](../experiments/loops).

- The TUN interface and the port each have up to four queues. One goroutine serves one of each, outside Go's poller, and so reads the acknowledgement that its own write has caused.
- The kernel picks the socket by two bits of the receiver's index, which spread peers, and two of the counter's high byte, which spread flows. Each such counter has its own replay window.
- An interface with several queues lets any local user attach another, unless it has an owner. The experiment sets one, and counts the queues afterwards.

| four cores at each end | the workers that we have, Gbit/s | the loops | the loops' gain | CPU s/GB: workers; loops |
|---|---|---|---|---|
| one stream | 7.5, 7.3, 6.9 | 4.4, 4.7, 4.2 | **0.54, 0.60, 0.56** | 5.2; 3.8 |
| four streams | 8.1, 8.1, 10.6 | 10.7, 12.4, 13.6 | 1.3, 1.6, 1.4 | 4.8; 3.5 |
| twelve streams | 8.2, 10.0, 7.4 | 14.0, 12.6, 15.7 | 1.8, 1.4, 1.8 | 5.4; 3.4 |
| four streams, with real segmentation | 4.3, 5.0, 4.6 | 3.8, 4.8, 4.4 | 0.9, 1.0, 0.9 | 8.1; 8.4 |
| one stream, on one core | 3.7, 3.8, 5.1 | 3.7, 4.3, 5.1 | 1.0, 1.1, 1.1 | 3.9; 3.6 |

It did what it was meant to: the scheduler left the profile, and a loop spent 95% of its time on packets. But one thread then does all of a stream's work, and with Go's cipher, the gate and the guards that is 4 to 5 Gbit/s.
I had expected the saved wake-ups to make up for the lost cores. They did not.

**The workers stay.** An image is sent as one stream, and the loops nearly halve that. Their gain needs several streams and over 8 Gbit/s, and it vanished with real segmentation.
They would also cost a change on the wire, a dozen descriptors and a new way to attack the interface.

Two more tries, both on the loops:

| try | outcome |
|---|---|
| a direction with a backlog keeps the thread for 500 µs, so that acknowledgements leave together | from 0.91 to 1.00 of the workers on one core. 250 and 1,000 µs were the same |
| a second thread does the last step of large batches, with or without spinning | on two cores: 0.93 for one stream and 0.8 to 0.9 for four. With real segmentation 1.4 to 1.5, which is only level with the workers |

A design that starts with loops and hires today's workers for one heavy queue could have both gains. It would have to keep both mechanisms, and was not built.

## Go's own ciphers stay

AES-GCM in hand-written assembly with VAES seals a full packet in 162 ns, against Go's 568. In a prototype it made qmesh 1.34 times as fast on one core, and no faster on two or four.
It needs AVX-512, which few of a clinic's laptops have, and nobody has audited it. A mistake there would leak patient data, and no clinic's link comes near what Go's cipher carries.

## What each miss comes from

[Performance](figures.md#the-data-path) has the figures. These shares are from `perf`, on the loops, where nothing hides behind the scheduler. The work for a packet is the same with the workers.

| miss | cause |
|---|---|
| one stream on one core, and GB for a CPU second | The sender spends 28% on the cipher, 30% on sending, 11% on reading and cutting, and 6% on the gate. The receiver spends 22% on the cipher, 30% on its write, in which the kernel runs TCP, and 7% on reading. Only the cipher could shrink much |
| one stream on more cores | Sends and writes are done in order, one at a time. More cores cost a third more processor time for a GB |
| four streams | They share one reader at each end. The loops remove that, and would still miss: their 12.4 Gbit/s is 2.5 times wireguard-go's, which is slower than Nebula |
| no GRO | veth runs the receiver's kernel on the sender's core, and that is 61% of it. Our guards are about 20% of the core, and looking up routes through our 14 routing rules about 13%. Nebula has neither. Halving the chains did not help, so I take the cost to be the rules in them |
| three small flows | Within the noise of the target, and not profiled. One small flow is 0.7 of Nebula. There the sending program's core is full, and it runs our guards and wakes the daemon |

Reading the clock by a system call is 2% of a daemon, mostly to learn whether the process has just been paused. Caching it would put the detection of a sleep at risk for a gain that cannot be measured, so it stays.
