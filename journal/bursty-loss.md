# Why a cut-off took 4.4 s at 20% loss

## The problem

In `scenarios/reach/loss-20.yaml` the worst cut-off was 4.4 s and eight transfers stalled. New links and routes gave 4.6 s and seven, so the cause was likely in neither.

## The cut-off

In the slowest removal, half of the devices took 3.3 s. That points at the desk, not at the last hop. The lab's bursts are outages of a whole site, drawn for each second from the seed,
so they can be printed. The desk's uplink was out for four seconds running, from just before that signature.

Replaying the outages gives a floor for each removal: the desk's uplink must come back, and then the last site's. The one free number, the offset between the two clocks, was fitted
at 13.54 s, and the daemons' start times gave 13.4.

| of 20 removals | seconds |
|---|---|
| the worst floor | 4.23 |
| the worst cut-off | 4.61 |
| cut-off less its floor: median | 0.1 |
| the same: worst, at a site on TCP | 1.49 |

One came out 0.8 s under its floor, which is how rough the model is at the edge of a second. So the network was simply down, and no design could have met 2 s. The lab now takes such outages off the time.

## The transfers

I suspected that routes flapped, and lost more than the network did. So two devices at such sites exchanged ten packets a second for 100 s, once through the routes and once as bare datagrams.

| sites | longest gap: bare, routed | echoes for each packet: bare, routed |
|---|---|---|
| satellite to DSL | 6.5 s, 6.5 s | 0.47, 0.68 |
| DSL to a hard NAT | 6.3 s, 6.2 s | 0.51, 0.81 |
| DSL to DSL | 6.2 s, 6.2 s | 0.50, 0.69 |

The routes add no gap, and deliver more, since a search sends again what it held. That leaves the TCP inside the tunnel. Half of its round trips fail, its timer backs off to
[3 s](userspace-tcp.md), and the lab gives up on a write after 20 s. Six failures in a row have one chance in 64, and a transfer times out many times. I did not trace a stalled connection to confirm it.

## Repairing the connection

`BenchmarkRoads` in `usernet` then confirmed it, with two bare stacks on an emulated link. That guess was only half of it. After a second timeout gVisor's threshold is two segments,
so it resends what was lost a segment or two for each round trip, and the next outage comes first. The lab writes 32 KiB at a time, and on a satellite link that took over 20 s even while it made progress.

Each row is 20 connections for a minute, with each end out for one second in five. Two figures are two runs. Between runs the rates differ by up to a quarter.

| | DSL: kbit/s | longest write, s | satellite: kbit/s | longest write, s |
|---|---|---|---|---|
| gVisor, timeout capped at 3 s | 477, 436 | 17.4, 17.6 | 74, 54 | 37.6, 33.1 |
| capped at 1 s | 661 | 12.5 | 103 | 22.1 |
| repeat the oldest segment, and nothing more | 663 | 19.9 | 72 | 25.8 |
| repeat the oldest and the newest three, to draw selective acknowledgements | 739 | 18.7 | 125 | 26.5 |
| the same, with gVisor's timeout fixed at 6 s to keep it out of the way | 528 | 42.1 | 146 | 52.4 |
| **repeat the oldest, and once it is acknowledged the rest, 32 at a time** | 854, 868 | 6.6, 6.6 | 169, 213 | 14.2, 14.3 |
| the same, only after 700 ms of silence | 870 | 6.5 | 162 | 15.0 |
| the same as the bold row, with the timeout fixed at 10 s | 879 | 6.6 | 262 | 12.2 |

I had expected selective acknowledgements to be enough. That a longer timeout made it worse suggests that gVisor then waits for one to repair each further hole.
The last row is the fastest, but gVisor's timeout is also what slows a connection when the link is full, so I left that as it was.

It has a price. On links with random loss and no outages the rates were from 22% lower to 13% higher, and mostly a little lower. With 20 connections on a link of 1 Mbit/s, it delivered 850 kbit/s against 907,
and sent 2.9 bytes for each that arrived against 2.0. The rest died in the sender's own queue. At 10% random loss the longest write fell from 6.5 s and 9.2 s to 2.3 s and 2.6 s.

A SYN is repeated too. The answer to one is repeated only when the SYN comes again, or a single packet would draw dozens.
