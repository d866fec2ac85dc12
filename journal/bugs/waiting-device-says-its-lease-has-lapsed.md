# A computer that awaited admission said that its lease had lapsed

**Found by** an independent tester (a model) of the manual.

**How it shows.** `status` told its admin to restore an uplink that worked.

**Cause.** The lease's warnings were given for any device that held the log.

**Fix.** Only a member gets them.

**Cost.** None.

**Test.** `TestAPassOpensTheLogOnlyWhileItsAdminServes` in `internal/core/replica`.
