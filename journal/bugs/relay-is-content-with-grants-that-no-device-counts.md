# A relay was content with grants that no device counts

**Found by** the log simulator, in 3 of 10,400 runs, all with liars and a change of vouchers.

**How it showed.** A connected device never got a lease, with no more liars than are tolerated.

**Cause.** A fix caused it. Devices stopped counting a grant from before the last change of vouchers, and relays went on counting it towards the three that they fetch. A liar that names an old position then took an honest voucher's place in every flight.

**Fix.** A relay counts only the grants that a device would.

**Cost.** None.

**Test.** `TestSeedsThatOnceFailed` in `internal/proof/sim`.
