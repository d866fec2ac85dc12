# The record lost a thief's packets at a clinic that heard by file

**Found by** an independent tester (a model) of a theft from report to audit.

**How it showed.** After a restart, the devices that had answered the thief showed no packet from it.

**Cause.** What a device saw was stored only for a key that an order barred, and not for one that came already logged.

**Fix.** It is stored for every member that the log removes.

**Cost.** A checkpoint reads the former membership once.

**Test.** `TestWhatADeviceSawOfAKeyThatCameLoggedOutlastsARestart` in `internal/core/replica`.
