# TCP stalled when a far path's MTU fell

**Found by** an independent tester (a model), on a lossy line. TCP was silent for 6 to 15 s.

**Cause.** Repair had little to do with it. A smaller MTU was believed after four rounds of padded probes, and each round waited out a timeout, which is 1.3 s by satellite.
TCP meanwhile doubled its own timer at each loss, and sent nothing more until 7 or 15 timeouts had passed.

**Fix.** While a tunnel waits, the rounds after a miss overlap. Once the limit falls, the tunnel's last large packets are sent again in pieces, and their acknowledgement restarts TCP. A relayed flow gains only the first.

**Measured** by `TestLine` with `/narrow`, at 20 Mbit/s and 1% loss, in four runs each. Up to 2 s of each silence pass before the first probe.

| round trip | before | after |
|---|---|---|
| 200 ms | 3.5, 3.7, 3.9, 7.0 s | 1.7, 1.7, 2.5, 3.1 s |
| 600 ms | 8.1, 11.8, 12.2, 12.8 s | 3.8, 3.9, 4.1, 6.5 s |

Those runs sent only the very last packet again. It may have been parity in the worst, so up to eight now go.

**Test.** `TestATunnelsLastPacketCrossesSoonAfterAFarPathNarrows`.
