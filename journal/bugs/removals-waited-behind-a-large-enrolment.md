# Removals waited behind a large enrolment

- **Found by** an independent tester (a model), in three ways.
- **How it showed.** A clinic on 256 kbit/s returned after missing a removal and an enrolment of 2,400 devices. The table says what else it had missed.
- **Cause.** Only a large removal counted as bulk, so a large entry of any other kind went ahead of the orders, in five or six copies. A pull could also take the site's turn before the offer of a list had come, and a list that could not be read lost its turn.
- **Fix.** A device is far behind if the newest entries that it lacks take over 64 KiB, whatever they hold. It is then sent the change of admins and the old orders first, and its site takes turns. The hub's summary follows the orders, and no pull leaves before that. A device that has the turn asks for the orders before it pulls, and keeps the turn until it can read them.

| it had also missed | barred before | after |
|---|---|---|
| 33 more entries, and the hubs had restarted | not in 100 s | 1 s |
| a removal of 2,000, half of them new members | 41 to 89 s | 5 s |
| a change of admins | 46 to 88 s | 2 s |

The last column is one run each, on real daemons.

- **Cost.** Such a catch-up begins a round trip later. The entries still take their minute, and each piece of a checkpoint still repeats the newest.
- **Test.** `TestRemovalsDoNotWaitBehindALargeEnrolment` in `internal/core/replica`.
