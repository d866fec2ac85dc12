# A full disk and a corrected clock lengthened a lease

**Found by** an independent tester (a model) of storage.

**How it showed.** A clock was set back a day while the disk was full. A lease of an hour then outlasted a day switched off.

**Cause.** The stored record kept the old reading of the clock, and was trusted.

**Fix.** If the disk refuses a record that ends the lease over three seconds sooner than the last, the device restarts as restored.

**Cost.** That device must renew before it has tunnels.

**Test.** `TestARecordSaysWhenTheLastWouldGiveALongerLease` in `internal/core/lease`.
