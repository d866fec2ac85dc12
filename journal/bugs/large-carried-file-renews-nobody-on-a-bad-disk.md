# A large carried file renewed nobody on a bad disk

**Found by** an independent tester (a model) of storage.

**How it showed.** A read-only gateway gave up on an export of 25,000 devices before it reached the lease grants.

**Cause.** Pieces of a large file are set aside on the disk, and each waited for a sync. Either failure ended the import.

**Fix.** Pieces stay in memory if the disk refuses. A failure stops only the old history, which comes last.

**Cost.** Up to 64 MiB for each of three kinds of piece, during such an import.

**Test.** `TestAStackNeedsNoDiskForAFewRecords` in `internal/base/store`.
