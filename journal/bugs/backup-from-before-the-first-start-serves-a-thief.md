# A backup from before the first start passed for the original

**Found by** an independent tester (a model) of storage.

**How it showed.** A gateway was restored from a backup made just after `init`. A removed laptop brought it an old log, and was served.

**Cause.** Only the daemon's first start made a stamp.

**Fix.** `init` and `join` stamp the database.

**Cost.** A directory that is copied between `init` and the first start counts as restored. An earlier release's backup from that moment still passes, since it equals a directory that was never started.

**Test.** `TestABackupFromBeforeTheFirstStartCountsAsRestored` in `internal/device/daemon`.
