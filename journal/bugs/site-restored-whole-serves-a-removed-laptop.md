# A stolen laptop's own answer woke a restored voucher

**Found by** an independent tester (a model) of the admitted and suspected bugs.

**How it showed.** The only voucher and an archive were restored. The voucher waited for one silent device, which was the removed laptop. When the thief switched that on, it was served.

**Cause.** The answers of all the devices in the old roster counted as proof, though all may be as old.

**Fix.** Devices prove nothing, and the code that asked them is gone: see [an unproven voucher](../unproven-disks.md).

**What went wrong on the way.** An [earlier fix](restored-site-vouches-for-itself.md) declined this for its cost.

**Cost.** Moving a sole voucher to a new disk takes one signed change. So does each start on a read-only card.

**Test.** `TestARestoredSoleVoucherResumesOnlyOnTheWordOfTheAdmins` in `internal/core/replica`.
