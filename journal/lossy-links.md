# Repairing a far path's losses

## The problem

An imaging study of 24 MiB took 441 to 473 s over 20 Mbit/s with a round trip of 600 ms and 1% loss, and 365 to 446 s through Nebula. With no loss it takes 15 s.
CUBIC takes each loss for congestion, so the limit is TCP's and not the tunnel's. A scanner's TCP cannot be changed. The target was 15 times Nebula's speed, which is 26 s.

A prototype added Reed-Solomon parity to every path whose handshake took over 200 ms, and got 17 to 24 s. But it cost a clean 2 Mbit/s line 28%, had met only single losses,
lengthened the largest packet, and at first let a peer rebuild a packet that the gate had stopped.

All figures here are from `TestLine` in `e2e/bench`, with real daemons and CUBIC. Up to 18 cases shared three cores at raised priority, on a machine with a load of 100 to 400.
TCP leaves slow start at any jitter, so single runs vary by ten seconds. Nebula is 1.6.1.

## Parity, repeats or both

Both were built. With **repeats**, the sender keeps its messages for 2.5 s and the receiver asks for the gaps in the session's counters. With **parity**, the receiver rebuilds them.
Either way the receiver holds back the segments behind a hole, or TCP would see it. Cells give the median and range in seconds, of five runs at bc9b8166, or of two or three for the first two rows.

| 1% loss each way | single packets | runs that average five | outages of 20 ms |
|---|---|---|---|
| Nebula | 386 (365–446) | 110 (100–145) | 53 (17–86) |
| no repair | 441, 473 | 161 (130–178) | 21 (20–88) |
| parity alone | 28 (17–33) | 58 (36–72) | 22 (20–43) |
| repeats alone | 51 (32–63) | 33 (24–36) | 22 (18–23) |
| **both** | 26 (19–28) | 29 (22–33) | 26 (21–28) |
| both, at 7d9410d8 | 19 (18–26) | 28 (22–30) | 21 (21–28) |

The last two rows differ by nothing that should change their speed, so they show the noise. Over those ten runs the median for single losses is 24 s, or 16 times Nebula's.

**Each loses where the other wins, so both ship.** Parity cannot cover the loss that turns it on, nor a burst that takes a block and its parity. A repeat costs a round trip, and at 1% there is always one outstanding.
Repeats alone are as good for rare outages, and use fewer bytes. So parity is asked for only while one packet in a thousand begins a run of losses. [The losers](../experiments/lossy-links/README.md) are patches.

**In bursts the ratio is 4, and 15 is out of reach.** TCP loses little more to a burst than to one packet, so Nebula is faster there. A fifteenth of its 110 s is 7 s, and the bytes alone take 11 s on this line.

At 5% loss the study took 24, 29 and 38 s. Through a relay, at 1%, it took 18, 28 and 37 s. On a 2 Mbit/s line with 1% loss, the first 40 s carried 1.1 to 1.3 Mbit/s, against 0.3 to 0.5.
The repairs add about 8% to the bytes at 1% of single losses, and about 25% with runs of five.

## The design

- **Parity covers sealed messages that have left.** It needs no encryption, and what it rebuilds must open like any message. Its header fits in the counter's eight bytes, so the MTU is unchanged.
- **The gate judges each packet again** before its repeat, and every packet of a block before the block's parity. The receiver holds packets in front of its gate.
- **Only a connection with a hole waits.** The receiver reads TCP's sequence numbers, so a call or a terminal beside the upload is not held.
- **The receiver tells loss from congestion,** from the one-way delay of the shaper's probes. The sender would know that a round trip later. The shaper's own drops come before sealing, so they leave no gap and TCP sees them.

## What failed

| guess | what happened |
|---|---|
| Repeats alone would take about 28 s | They took 43 s. A stall of 600 ms idles the sender, and the held data then leaves it in a burst |
| A steady delay of one round trip would smooth that | Releasing at 1, 1.05 or 1.25 times the pace of arrival gave 38 s to over 60. CUBIC needs twice the window, and overshoots the modem with it |
| With parity, gentle release would still be best | 1.25 times the pace gave 26 to 31 s, and twice the pace with the pauses cut out gave 21 to 31 s. That was kept |
| Parity failed under the shaper, in 7 of 10 losses by a rough count | It had stopped. A timer that fired just after a block closed took the sender for idle. Fixing that, and repairing while a queue drains, took the median from 31 to 23 s |
| Keeping every far packet would cost nothing | A server with many far clients would have kept more than it could hold. A clean path is now kept only for an upload's first 2,000 packets |
| A wait of 10 ms would tell reordering from loss | On starved cores, two clean runs of five sent 4% more bytes, probably as parity. A loss is now taken back if its packet comes before any answer could. That fix was run only in the model |

## Congestion

A sender that hears of no congestion takes the link. So nothing is repaired while a queue stands, after ten runs of losses beyond twice the usual rate, or above 7% loss.
These are the Mbit/s of a CUBIC flow outside the mesh, which had a start of 15 s, in three runs each.

| line | no repair | with repair |
|---|---|---|
| 20 Mbit/s, 600 ms, a queue of 300 ms | 12.6–15.4 | 11.1–15.8 |
| 10 Mbit/s, 60 ms, a queue of 300 ms | 6.5–7.3 | 5.8–6.6 |
| 20 Mbit/s, 600 ms, 1% loss | not run; a flow through Nebula got 0.5 | 0.4–0.6 |
| 10 Mbit/s, 60 ms, a queue of 2 ms | 1.5–1.6 | 1.2 |
| 20 Mbit/s, 600 ms, a queue of 10 ms | 1.1–1.9 | 0.9–1.5 |

The last two rows drop a sender's bursts and show no queue, and the repairs there raised the bytes sent to 1.6 to 2.0 times the data. The ceiling of 7% came from that. With it they were 1.4 to 1.5 times,
and the outside flow got 2.1 to 2.4 and 1.8 to 2.6. Those runs had no control beside them and the machine was calmer, so the share there is not proved. A shallow buffer that loses less than the ceiling looks just like a lossy line.

Run again beside `--uplink off`, three times each, **the outside flow still loses about a fifth.** It got 2.1 to 2.9 Mbit/s against 2.7 to 3.5 on the first of those lines, and 2.5 to 3.0 against 2.9 to 4.0 on the second.
The tunnel gained nothing by that: it carried 1.2 to 1.6 Mbit/s against 1.4 to 2.5. So a next step is to stop repairs that do not raise the rate.

A call's median delay was 3 to 22 ms over the line's, and its p95 54 to 192 ms. Beside the same upload on a clean line the p95 is about 220 ms, from the end of slow start.

A trace of the receiver showed why. Repairs raise the loss to the ceiling, stop, and start again just under it, so half of the losses are repaired and TCP gains nothing.
[A patch](../experiments/lossy-links/README.md) pauses them for 4, 16 and then 64 s when that recurs. **It lost.** These are four runs each.

| line | | no repair | repair | with the patch |
|---|---|---|---|---|
| 60 ms | the outside flow's Mbit/s | 2.5–2.6 | 2.2–2.5 | 2.2–2.4 |
| | the tunnel's bytes for each byte | 1.32–1.34 | 1.50–1.55 | 1.40–1.41 |
| 600 ms | the outside flow's Mbit/s | 2.7–3.4 | 2.1–3.1 | 1.7–2.5 |
| | the tunnel's bytes for each byte | 1.20–1.28 | 1.36–1.51 | 1.28–1.52 |

It saved bytes on the near line, and gave the outside flow nothing. On the far line the losses come in spells 10 s apart, and each spell is over before the ceiling tells.
The sender knows where in its burst each lost packet stood, which should tell a small buffer from a lossy line at once. That was not built.

## A path that turns lossy

[A tester found](bugs/upload-is-slow-after-a-clean-one.md) that a study in rain took twice as long after one in clear weather. The limit is the 23 s of a new tunnel.
The first guess was that the sender had stopped keeping its messages. Mending that alone gained nothing: after 20,000 clean packets, the receiver took every ten losses for a policer's, and paused for ever longer.

These are seconds for 24 MiB at 20 Mbit/s and 600 ms, with up to 24 cases side by side on three cores of a busy machine. Each row from the third on adds to the one above.

| | 1% loss after a clean upload (`/clear`) | 2% loss from 8 s into the upload (`/turns`) |
|---|---|---|
| release 9ee9c0cb | 58, 61, 62, 68 | 41, 44, 46, 61 |
| 7342cc2d | 44, 45, 49, 50, 55, 57, 57 | 40, 54, 54, 79 |
| after a pause of 1.5 s, the sender keeps 2,000 packets again | 50, 50, 54 | |
| and the receiver forgets a clean past | 20, 26, 33 | 38, 41, 52, 53, 55 |
| **losses that go on after the sender has slowed by a quarter are the line's own** | 23, 25, 25, 26, 27, 29, 30 | 26, 31, 32, 32, 33, 36, 42, 44, 45 |

The last rule gained nothing at 10 Mbit/s and 1%: 35 to 46 s, against 39 to 44. An upload that meets its first loss midway still takes half as long again as one on a new tunnel.
TCP must see two round trips of losses, or a policer could not be told from rain, and CUBIC needs over 10 s to win that back.

Beside 7342cc2d, a new tunnel at 1% took 18 to 33 s against 23 to 34, with a median of 23 s where Nebula took 407 to 415. Runs of five took 23 to 32 s against 24 to 39, and a clean line 17 to 24 s against 16 to 24.
A rival behind a deep queue got 6.2 to 7.3 Mbit/s against 6.0 to 7.2 on the near line, and 14.8 to 15.1 against 14.2 to 14.8 on the far one.
The cost is that a far tunnel which sends in short bursts now always keeps its messages.

## What a clean line pays

| | 24 MiB at 20 Mbit/s | bytes for each byte | CPU seconds, both ends | Mbit/s on a 2 Mbit/s line |
|---|---|---|---|---|
| no repair | 15.3–16.0 s | 1.103 | 2.40–2.50 | 1.57–1.60 |
| with repair | 15.4–16.4 s | 1.103–1.104 | 2.65–2.71 | 1.57–1.60 |

**The aim of no cost is missed for the processor,** by 7 to 9% on a far path at this rate, or about 1% of a core. It was not profiled. A probe also grows by 4 to 6 bytes.
A LAN, a path under 40 ms and a tunnel over 120 Mbit/s are offered no repairs once that is known. The library adds 1.65 MB to the program.
A block of 64 takes 0.1 ms to encode and 0.17 ms to rebuild.

## Still open

- A loss before the first probe, in about the first ten packets, reaches TCP. So does the first loss after an upload's first 2,000 packets. Either costs the study some seconds.
- The stall after a path's MTU fell had [another cause](bugs/tcp-stalls-when-a-far-path-narrows.md).
- The test on real daemons failed once in 14 runs, when benchmarks at a higher priority shared its cores. TCP saw nearly every loss. Starved daemons probably made a queue stand, but nine starved runs did not repeat it.
- A sender's 32 MiB of kept messages last a satellite's round trip up to about 150 Mbit/s in all. Beyond that only parity works.
