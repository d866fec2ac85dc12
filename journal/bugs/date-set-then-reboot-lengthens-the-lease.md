# Setting the date and then rebooting lengthened a lease

**Found by** an independent tester (a model) of what lies outside the mesh.

**How it showed.** A slow clock was put right with `date -s`. After the next boot, the stored lease was longer by that step.

**Cause.** The record held the wall clock's time, and the next boot compared it with the hardware clock's, which the step had left alone.

**Fix.** Each write of the record reads the hardware clock, and stores the earlier of the two times.

**Cost.** One read of that clock for each write, and up to a second of lease at a reboot.

**Test.** `TestWhatAStoredLeaseIsWorth` and `TestTheHardwareClocksLag`.
