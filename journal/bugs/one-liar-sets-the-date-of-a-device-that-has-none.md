# One liar set the date of a device that had none

**Found by** an independent tester (a model) of the fixes to leases, by reading. It was then reproduced among simulated devices, and not with daemons.

**How it showed.** A device started with no date. One of its M grantors was a day ahead, and for a moment so was the device. That is enough to reset the connections of a member whose access ends within the day.

**Cause.** A dispute over the date held back a date that was known, but an unknown one took the latest claim at once.

**Fix.** It stays unknown until the other vouchers have answered, or the dispute has run out.

**Cost.** While its grantors disagree, such a device refuses members that have an expiry for up to 6 s longer. Their connections wait.

**Test.** `TestALiarCannotSetTheDateForwardAtADeviceThatHasNone`.
