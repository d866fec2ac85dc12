# A full disk said "saved", and a restart lost the change

**Found by** an independent tester (a model) of disks and clocks.

**How it showed.** At a cut-off device with a full disk, `status` and `pending` called a change saved. After a restart it was gone.

**Cause.** Both read the ledger, where saved only means that the quorum is in memory. Only events and imports waited for the sync.

**Fix.** The replica notes each entry that has its quorum and is not synced. `status` leaves those out. The snapshot from which every command and page works first waits for the sync, and if the disk refuses or hangs it leaves out the deciding votes. The tool then sends them again, and is told `unsaved`. A file for carrying keeps them, as that is how they reach another disk.

**Cost.** A command may wait for one sync, or for 2 s on a hung disk.

**Test.** `TestNothingIsShownAsSavedUntilItIsOnTheDisk`.
