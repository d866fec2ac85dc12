# After a false alarm, a full disk still stopped a removal

**Found by** an independent tester (a model) of the fixes for disks and restores.

**How it showed.** An admin who had once taken back a removal could not sign it again from a full disk. The device refused the order as `withdrawn`.

**Cause.** [The first fix](remove-signs-nothing-on-a-full-disk.md) sent the order and its date, and not the word that renews it.

**Fix.** All the admin's words go with the order. The record takes them back from the device later, as after a restore.

**Cost.** None.

**Test.** `TestARemovalNeedsNoRoomForTheVoteRecord`.
