# An upgrade in a container with its own boot clock ended the lease

**Found by** an independent tester (a model) of the fixes for disks and restores.

**How it showed.** Such a device lapsed when it was upgraded out of touch.

**Cause.** [An earlier fix](another-boot-time-offset-lengthens-a-lease.md), never released, added the offset to the boot id, which then differed from the stored one.

**Fix.** A stored id with no offset counts as the same boot if both clocks show the same time since.

**Cost.** None.

**Test.** `TestWhatAStoredLeaseIsWorth`.
