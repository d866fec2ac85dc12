# A backup from before the upgrade took a subnet out of the fence

**Found by** an independent tester (a model) of upgrades and restores in a clinic.

**How it showed.** After a restore, the watch deleted the guards of a subnet that had been routed since, and its traffic left in the clear.

**Cause.** The third release's fence names no device and no position, so what stood in the kernel was taken for another device's.

**Fix.** Such a fence counts as older than whatever stands.

**Cost.** None.

**Test.** `TestAFenceOfTheThirdReleaseTakesNothingDown`.
