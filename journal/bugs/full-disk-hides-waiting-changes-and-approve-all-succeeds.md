# A full disk hid the changes that waited behind an unsaved one

**Found by** an independent tester (a model) of the fixes for disks and restores.

**How it showed.** At a gateway with a full disk, `pending` left out a revocation, and `approve --all` succeeded without it.

**Cause.** [An earlier fix](full-disk-says-saved-and-loses-it.md), never released, left out every entry that followed one which was not on disk.

**Fix.** Only the deciding votes are left out.

**Cost.** With a quorum of one, an entry that is not on disk is still hidden, with those after it. Its admin's next command sends it again, and is told `unsaved`.

**Test.** `TestNothingIsShownAsSavedUntilItIsOnTheDisk`.
