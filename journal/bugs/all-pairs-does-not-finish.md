# `all-pairs` does not finish on 32 cores (open)

**Found by** running it in turn with the fourth release. To save time the scenario ended at 212 s, after 10 removals, and each run was stopped at 320 s.

| build | run | processor time | worst cut-off | probes lost, of 1.2 million |
|---|---|---|---|---|
| the fourth release | stopped, while its host was very busy | 8,300 s | | |
| | finished | 5,300 s | 0.4 s | none |
| | finished | 5,500 s | 2.5 s | 1 |
| a0de3943 | stopped, twice, on a quiet host | 9,300 and 9,400 s, with a run of `mass-removal` in each | | |

A third run of a0de3943 did not start, because the first had left its files behind.

**Cause.** Not known. A stopped run prints no report, so there is no verdict on the promises. The fourth release already uses over two thirds of the machine, and a smaller shape
[collapses once the processors are full](signatures-wait-behind-tunnels-at-an-overloaded-hub.md), so a small rise in cost could be enough. With 228 daemons on 5 cores, two builds of this release lost no probe.

**The first 35 s are sound.** In three runs each, c732a88d and a0de3943 lost none of 195,000 probes. Both used about 1,140 s of processor time, which is nearly all 32 cores.

**A tunnel costs no more than it did.** With 310 daemons and all 44,850 tunnels for 60 s, on 10 cores each, the fourth release used 358 s of processor time, c732a88d 364 s and 57959722 362 s.
They sent 1.15 to 1.16 million packets, and none lost a probe. That is one run each, with no removal or rekey.

**Next.** Keep the progress and the record of a stopped run, to see whether the trouble begins with the later tunnels, the rekeys or the removals. Run c732a88d to the end too.
