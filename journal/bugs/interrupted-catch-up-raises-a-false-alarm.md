# An interrupted catch-up raised a false alarm

- **Found by** an independent tester (a model) of catching up.
- **How it showed.** A laptop restarted with no uplink, halfway through a checkpoint. It reported that a logged removal may hold only at its site.
- **Cause.** A checkpoint's removed keys are barred first. The bars were stored, and their cause was not.
- **Fix.** The device stores that checkpoint's position, and calls no bar outdated until it has reached it.
- **Cost.** One small record in the database.
- **Test.** `TestAnInterruptedCatchUpReportsNoLoggedRemoval` in `internal/core/replica`.
