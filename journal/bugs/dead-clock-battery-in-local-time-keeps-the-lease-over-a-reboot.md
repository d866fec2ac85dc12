# A dead clock battery in local time kept the lease over a reboot

**Found by** an independent tester (a model) of the fixes for disks and restores.

**How it showed.** A machine whose hardware clock started at one date on each boot, in local time, came back with a valid lease and served a removed phone.

**Cause.** [An earlier fix](reboot-with-hardware-clock-in-local-time-ends-the-lease.md), never released, wrote its hour of margin into the record. That hour then passed for proof that the clock had kept time.

**Fix.** The margin is added at the boot, after that test.

**Cost.** None.

**Test.** `TestWhatAStoredLeaseIsWorth` and `TestTheHardwareClocksLag`.
