# A killed command left a stamp that passed a backup

**Found by** an independent tester (a model) of storage.

**How it showed.** A command was killed just after it saved the vote record. The next one sent the vote. An older record was then restored, voted again in that slot, and froze the log.

**Cause.** Old stamps were dropped only after a write, and the second command had nothing to write.

**Fix.** A command that finds its record unchanged finishes the last writer's work before any vote leaves. A desk does the same with its vault.

**Cost.** One listing of the directory.

**Test.** `TestAStampThatAKilledCommandLeftPassesNoBackup` in `internal/people/adminkey`.
