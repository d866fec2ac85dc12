# A restored voucher dropped its mark before it had its votes back

**Found by** an independent tester (a model) of storage, by reading.

**How it showed.** In a test, other vouchers leased a restored one before it had heard of their locks. After a restart it no longer waited for them.

**Cause.** The first lease deleted the mark.

**Fix.** A sealer keeps the mark until it has recovered too.

**Cost.** None.

**Test.** `TestARestoredVoucherThatOthersLeaseStaysUnprovenThroughARestart` in `internal/core/replica`.
