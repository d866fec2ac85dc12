# A restore in place forgot a suspension unnoticed

**Found by** an independent tester (a model) of disks and clocks.

**How it showed.** A device was restored over its old files from before a phone was suspended. It kept its lease, and served the phone.

**Cause.** The stamp was replaced only for a new head or a new bar.

**Fix.** It is also replaced for a suspension, a release, a freeze, a saved entry, and a bar that comes back from the file `barred`. If the disk refuses a suspension or a shorter lease, the old stamp is deleted, which takes no room, so the next start is lapsed.

**Cost.** A few more syncs of the directory. A device whose full disk lost a suspension has no lease after a restart.

**Test.** `TestADatabaseThatLacksSomethingIsNoticed`.
