# `receipts` named an end of leases that the old vouchers went on renewing

**Found by** an independent tester (a model) of a theft from report to audit.

**How it showed.** After a reseat past vouchers that were only cut off, the thief was served long after the time that `receipts` gave.

**Cause.** Only the present sealers were counted.

**Fix.** Each set that a reseat passed over must also have lost its quorum, to receipts or to removals. A removed voucher is taken for gone, since otherwise no end would ever be known again.

**Cost.** After a reseat, no end is known until the lost vouchers are removed.

**Test.** `TestNoEndOfLeasesIsClaimedWhileVouchersThatAReseatPassedOverMayGrant` in `internal/core/replica`.
