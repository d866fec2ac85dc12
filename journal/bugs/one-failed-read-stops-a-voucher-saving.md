# One failed read stopped a voucher from saving

**Found by** a design review (by a model), and shown on daemons by an independent tester (a model) of the admitted and suspected bugs.

**How it showed.** After a moment of read errors a sole voucher sealed nothing until a restart, and advised moving a sound file aside.

**Cause.** Every read error was damage, and damage is final.

**Fix.** Damage is a checksum that fails twice. After a failed read, commits wait until that read works. If the ledger itself missed the read, its writes are dropped, and the daemon loads it afresh once the disk answers.

**What went wrong on the way.** Merely forgetting the error would have saved what the ledger had concluded from a record that seemed absent.

**Cost.** Loading afresh shuts the device's tunnels for up to five seconds, as a start does.

**Test.** `TestAFailedReadStopsCommitsOnlyUntilItWorks` in `internal/base/store`, and `TestAReplicaThatMissedAReadSavesAgainOnceTheDiskAnswers` in `internal/device/daemon`.
