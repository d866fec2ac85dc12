# A carried lease put the date ahead

- **Found by** an independent tester (a model) of a long run under faults.
- **How it showed.** A dark gateway rebooted, and was renewed by a file. A vendor's timed rule opened early by the length of the outward journey, and a locum was shut out as early.
- **Cause.** A grant gives an interval, from the nonce to its arrival. The gate used the late end for starts as well as for ends.
- **Fix.** Rules start by the early end. A device whose battery counted the time off keeps its stored date if the grant fits it, even after its lease has ended.
- **Not fixed.** With no battery, access still ends early by the outward journey, until an ordinary renewal. A slow way out with a right clock looks just like a slow way back with a clock that resumed after a power cut. Believing the clock would let an expired locum in.
- **Two failed attempts.** The gateway kept its own clock's date if the grant fitted that, and then did so only for a clock that had been set. With a clock 50 minutes slow and an hour's way back, an access ended 50 minutes late under both. `TestACarriedLeaseVouchesForNoClockThatFitsItsJourney` shows it.
- **Why no fix is possible.** Take a power cut of no length, 45 minutes out and 1 back. Then take a cut of 45 minutes, no time out and 46 back. The gateway's disk, both its clocks and the file are the same, and the true dates are 45 minutes apart. So an access that ends between them is cut short in one case, or prolonged in the other. Only the neighbours differ, and they may be the locum.
- **Cost.** A timed rule starts late by the time that the quickest grant took to come back.
- **Tests.** `TestACarriedLeaseStartsNoRuleEarly`, `TestACarriedLeaseConfirmsTheDateThatABatteryKept` and `TestLimitACarriedLeaseEndsAccessEarlyAfterARebootWithNoBattery` in `internal/core/lease`.
