# The ring of bars overflowed across a restart

**Found by** an independent tester (a model) of storage.

**How it showed.** On a full disk, 2,001 bars, a restart and 100 more overwrote the oldest. After another restart the thief was served.

**Cause.** The count of slots that the database lacks began at zero at each start.

**Fix.** It resumes from the oldest such slot.

**What went wrong on the way.** The first test let the database save between the runs, and so tested nothing.

**Cost.** None.

**Test.** `TestBarsThatOnlyTheRingHoldsKeepTheirSlotsThroughARestart` in `internal/device/daemon`.
