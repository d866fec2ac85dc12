# A backup over a rebuilt database went unnoticed

**Found by** an independent tester (a model) of storage.

**How it showed.** A database was fetched again, and an old backup was then copied over it. The daemon ran on, and later called the file damaged.

**Cause.** The daemon looked only for a count of commits that had fallen. The backup had more than the new file.

**Fix.** A count above any that the daemon has written stops it too. A backup with exactly the same count still passes.

**Cost.** None.

**Test.** `TestABackupWithMoreCommitsIsNoticedToo` in `internal/base/store`.
