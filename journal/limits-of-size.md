# The limits of size

**Problem.** Nobody had run the product at its stated limits, or just past them. Below a limit it must work, and past it the refusal must be quick and clear.

These are single runs of the real programs on loopback, on four cores of a machine that others kept busy. So processor time is given, unless a row says otherwise.
A starved gateway was stopped and continued by signals, ten times a second. Memory is the peak that the kernel reported. No run had a hard cap on it.

| size | what happened | verdict |
|---|---|---|
| 200,000 members | A theft's command took 0.9 s. A newcomer took 2.3 s and 89 MiB, and a restart 0.7 s. The hub peaked at 287 MiB while they were added. `devices` took 3.5 s and 470 MiB | works |
| one member more | refused in 0.8 s: "more than 200000 members" | clear |
| a removal of 110,000 of them | The proposer took 28 s, and the next admin 21 s and 554 MiB. The hub peaked at 462 MiB, and a gateway whose limit was 384 MiB at 411. It was in force, and [never logged](bugs/largest-removal-is-never-logged.md). It [ended a `watch`](bugs/watch-ends-at-a-huge-removal.md) | both mended |
| a removal of 150,000 | refused after the prompt, and 36 s | now refused before the preview |
| a theft while a removal of 110,000 waits | 0.9 s for an admin who has not signed that. Its proposer took 20 s, and any admin 12 to 14 s once it was complete | [slow for those](bugs/theft-is-slow-to-sign-behind-a-huge-removal.md) |
| 50,000 entries, 9,800 members | `remove`, `pending`, `log` and `devices` took under 0.3 s. The whole log as JSON took 6.5 s, `log verify` 22 s, and the history is 58 MB. A laptop started in 0.14 s and 44 MiB | works |
| 1,024 unsaved entries of one admin | A theft's command took 2 s for the others, and 7 s for that admin, of which 2.3 s was a search that is now quick. Past the limit its order is still signed, and other changes are refused with the next step | works |
| 250 removals that wait for a dark voucher | Each costs a laptop 8 ms at first and 33 ms at the end, where a tester had seen 200 ms at 300. A command goes from 0.15 to 0.8 s. The profile is flat, since each step reads the queue once. 300 were logged 2 s after the vouchers' return | grows with the queue |
| 200 running hubs, 5,000 members | An idle hub took 0.2% of a core. The last device barred a theft after 0.54 s, and after 0.21 s with a third of the hubs killed, when the others took 2.3% each. The hub that had served them all the log peaked at 373 MiB | works |
| a gateway with a fiftieth of a core restarts among 100,000 | An order that was signed meanwhile was on its disk after 8.7 s on the clock | works |
| a gateway with a twentieth of a core gets a removal of 90,000, and then a theft | The theft was on its disk after 2.5 s on the clock, where [it had not been stored at all](bugs/theft-behind-a-huge-removal-is-not-on-disk.md). It peaked at 256 MiB. In a run at a load average of 1,000 that took 37 s, with the gate closed from 7.5 s on. A sound laptop was silent for 32 s, where before it was until the replica was free | see below |

## What is left

- **A starved gateway closes its tunnels for a while during a removal of tens of thousands,** if it takes over 15 s to bar those keys while its replica is busy. It logs the next theft's bar only once the replica is free, which can be minutes after the bar is on disk.
- **That gateway's process had ended twice in a tester's runs,** whose logs were lost. It did not end in five more such runs, two of them side by side as those were. A run with the race detector found nothing. By reading, only a rewound database and a failed interface stop a daemon, and a pause can fake neither. The cause is not known.
- **`hub add --all` took 87 s on the clock for 200 hubs,** and 0.4 s of processor time. The machine was swamped just then, and the wait was not traced. It asks for one hub's endpoints after another.
- **Not run:** 1,000 hubs, and a hub at [the bound on its links](bugs/hubs-memory-has-no-bound.md).
