# Commands on a long queue or a long log

**Problem.** At 9,800 members and 25,000 entries, four commands missed the 100 ms target: `approve` of 100 changes, `export --history`,
`log --csv` and `log verify`. They had been timed at one size only, and `approve` only on additions.

The tools were `perf` on real processes, and `go test ./internal/people/cli -run - -bench 'Commands|Backlog'` and `./internal/core/signer -bench BenchmarkQueue`.
The machine's own speed moved by half within the hour: the old `approve` took from 100 to 165 ms. So each pair below comes from runs in turn, as medians of three, on 6 shared cores.

| whole process, ms | before | after |
|---|---|---|
| `approve` of 1, 100, 500 and 1,000 additions | 65, 165, 991, 4,286 | 61, 124, 427, 793 |
| `approve` of 100 and 1,000 removals | 215, 5,594 | 149, 1,137 |
| `status` with 1,000 changes waiting | 1,202 | 18 |
| `export --history` of 25,000 and 100,000 entries | 294, 1,031 | 113, 351 |
| `log --csv` of 1,000, 25,000 and 100,000 | 185, 548, 1,440 | 134, 242, 806 |
| `log verify` of 1,000, 25,000 and 100,000 | 278, 2,245, 7,283 | 245, 1,700, 5,392 |

## The queue

Other sizes showed something worse than the miss. `status` counted the waiting changes with a full survey while it held the replica, and a survey
cost the cube of the queue. Every command that signs asks for the status, so with 1,000 changes waiting each could delay an order by a second.

| cause | fix |
|---|---|
| the survey asked of each change whether its line was lost, before the cheap test that made the answer needless | test in the other order, and remember the answer for a displaced queue |
| `status` explained each change, only to count them | count them |
| the signer read every waiting entry again after each vote | count the one entry that changed. Anything else that a vote does still leads to a full reading |
| each entry's votes were a batch of their own, and loading stopped while every processor was busy | batches of 32 or more, behind a queue |
| the signer checked its own signatures one by one, three for each removal | check them beside the signing, and before any leaves. It gave 14% on removals, and nothing on additions |

The planner signs what it did before: 6,000 simulator seeds sent the same messages with the old code and the new.

What is left at 100 changes is spread evenly: fetching and loading the snapshot, applying each change twice, signing, and the daemon's check of each vote.
Each of those could give less than a tenth. Proposing a displaced queue again still costs its square in `chain.predecessors`, 0.5 s for each admin at 1,000.
Remembering whether an opener is out of order was not built, since it did not appear in a profile of that case.

## The history

The daemon keeps its heap small, so bulk work there is mostly garbage collection. It spent over a second of processor time on one `log --csv`, and held 70 MB after an export.

| option | verdict |
|---|---|
| send stored records as they are read, after a first pass that measures and checks them | chosen. The daemon holds 15 MB afterwards |
| let a page of records share one transaction | chosen, but it ends as soon as a commit waits. On a cold disk a whole page would keep the replica's reads waiting too |
| `log --csv` fetches the whole file, and then describes it on all processors | 30 to 45% off |
| the same, as the records arrive | a further 20 to 30%, since fresh memory was half of the processor time. Chosen. A short or partial log is still read in pages |
| a second decoder for records, with no reflection | not built. It is most of what is left, but it would be a second chance to disagree about an entry |
| audit stretches of the log at once, from rosters that a first pass makes | not built. It might halve `log verify`, and signatures alone take 3 s of processor time, so the target stays out of reach |

`log verify` gained from the larger batches, from decoding on all processors, and from copying a roster once for each entry instead of twice.
