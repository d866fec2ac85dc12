# Restarts gave a lapsed site a fresh lease on screen

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After a rolling restart it showed as dark, with most of a lease left.

**Cause.** No voucher stored how long a site had been silent.

**Fix.** A voucher stores that each round while any site is silent, and takes it up after a short restart. After a long one the site may have renewed unseen, so it says that the leases may have ended.

**Cost.** One write each round while a site is silent.

**Test.** `TestRestartsGiveALapsedSiteNoLease` in `internal/core/fleet`.
