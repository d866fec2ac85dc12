# Vouchers that were restored together served a thief

**Found by** an independent tester (a model) of storage.

**How it showed.** All three vouchers went back to backups from before a removal. They granted leases at once.

**Cause.** A restored voucher answered the others' polls, and so counted as their witness.

**Fix.** It answers none until it is proven itself: see [an unproven voucher](../unproven-disks.md).

**Cost.** If two of three vouchers are restored, a quorum must sign a change at one of them.

**Test.** `TestVouchersThatAreRestoredTogetherWaitForTheAdmins` in `internal/core/replica`.
