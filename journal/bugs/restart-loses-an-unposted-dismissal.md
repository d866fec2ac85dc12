# A restart lost a dismissal that had not been posted

**Found by** an independent tester (a model) of the admitted limits.

**How it showed.** One admin dismissed a theft while the webhook answered 503. After a restart the others were never told.

**Cause.** Events waited only in memory.

**Fix.** Each is in the database until its post succeeds, under a hash of the hook's address.

**Cost.** Two writes for each event and hook. A crash just after a post repeats it.

**Test.** `TestAnEventOutlastsARestartUntilItIsPosted` in `internal/device/notify`.
