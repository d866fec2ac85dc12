# A carried lease put the date ahead

- **Found by** an independent tester (a model) of a long run under faults.
- **How it showed.** A dark gateway rebooted, and was renewed by a file. A vendor's timed rule opened early by the length of the outward journey, and a locum was shut out as early.
- **Cause.** A grant gives an interval, from the nonce to its arrival. The gate used the late end for starts as well as for ends.
- **Fix.** Rules start by the early end. A device whose battery counted the time off keeps its stored date if the grant fits it, even after its lease has ended.
- **Not fixed.** With no battery, access still ends early by the outward journey, until an ordinary renewal. A slow way out with a right clock looks just like a slow way back with a clock that resumed after a power cut. Believing the clock would let an expired locum in.
- **Cost.** A timed rule starts late by the time that the quickest grant took to come back.
- **Tests.** `TestACarriedLeaseStartsNoRuleEarly`, `TestACarriedLeaseConfirmsTheDateThatABatteryKept` and `TestKnownIssueACarriedLeaseEndsAccessEarlyAfterARebootWithNoBattery` in `internal/core/lease`.
