# A damaged entry did not stop the start, and then blocked an order

**Found by** an independent tester (a model) of disks and clocks.

**How it showed.** With one flipped bit in an old entry, the daemon started on its stored lease. A removal order sent as text failed as `damaged`, and the thief stayed in.

**Cause.** The start read only the head and what waits. A text import loads a snapshot, and any failure to read failed every snapshot.

**Fix.** Opening the database reads every record and page. A sum of the records' checksums shows one that has vanished, and a count of the pages covers the tree's links and the list of free pages. For damage that comes later, the snapshot is made from memory, so a removal can still be signed or taken as text there.

**Cost.** Each start, and each command without a daemon, reads the whole database. The authority entries stay in memory.

**Test.** `TestDamageToAnOldEntryStopsTheStart`, `TestADeviceThatIsDamagedAsItRunsSaysSoAndObeysAText`, and the sweep `TestEachSpoiledPageIsNamedOrHarmless`.

bbolt's own `Tx.Check` was tried first. The sweep crashed the process inside it, on a goroutine where no fault can be caught.
