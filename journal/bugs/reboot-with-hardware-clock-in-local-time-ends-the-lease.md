# A hardware clock in local time ended the lease at each reboot

**Found by** an independent tester (a model) of what lies outside the mesh.

**How it showed.** A machine that also boots Windows lapsed after a reboot of 8 s.

**Cause.** The hardware clock was always read as UTC, so it seemed to have no battery.

**Fix.** It is read as `/etc/adjtime` says, and from whichever clock the kernel set the time by.

**Cost.** Such a clock misses a change to summer time while the machine is off, so a reboot takes an hour off the lease there.

**Test.** `TestTheHardwareClocksLag`.
