# Another offset of the boot clock could lengthen a lease

**Found by** an independent tester (a model) of disks and clocks, by reading.

**How it showed.** It was not seen to happen. A container that restarts with a lower offset of its boot clock keeps the machine's boot id, so too little time would seem to have passed.

**Cause.** The lease compared two readings of that clock under one boot id.

**Fix.** The offset is part of the id.

**Cost.** Going back to an earlier release in such a container counts as a reboot.

**Test.** `TestAnotherOffsetIsAnotherBoot`.
