# A read-only voucher grew with every change

**Found by** an independent tester (a model) of the admitted and suspected bugs.

**How it showed.** It grew from 7 to 115 MB in 1,500 changes.

**Cause.** What waited for each entry's sync held the entry, and so a roster.

**Fix.** It holds only the hash. In 600 changes the voucher grew by 4 MB, and its twin by 3.

**Cost.** The unwritten records themselves still wait in memory.

**Test.** `TestADiskThatNeverSyncsKeepsNoOldEntryInMemory` in `internal/core/replica`.
