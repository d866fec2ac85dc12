# A restored device was not renewed by its own file

**Found by** an independent tester (a model) of disks and clocks.

**How it showed.** A restored gateway exported a lease request before its first start. The answer was imported with no error, and it started lapsed.

**Cause.** Only a daemon stamped a copy afresh. So each command dropped the lease record again, and with it the key of the request's nonce.

**Fix.** Whoever first opens a copy stamps it, and leaves a mark in the database that lasts until the next lease.

**Cost.** None.

**Test.** `TestARestoredDeviceHasNoTunnelsAndIsStampedOnce`.
