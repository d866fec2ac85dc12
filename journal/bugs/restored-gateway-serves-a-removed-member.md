# A restored gateway served a member whose removal it had forgotten

**Found by** a review (by a model) of the limits that the manual admitted.

**How it showed.** By reading. The runbook told the operator to import a fresh export before starting one.

**Cause.** A restored device was only lapsed, and a lapse keeps the tunnels between a voucher and its members.

**Fix.** A device whose database was copied or lost has no tunnels at all until it has a lease, also across restarts.

**Cost.** A gateway that is restored at a site with no uplink serves nobody, its phones included, until a file has been carried out and back.

**Test.** `TestARestoredDeviceHasNoTunnelsAndIsStampedOnce`.
