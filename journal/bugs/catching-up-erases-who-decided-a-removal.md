# Catching up erased who had decided a removal

**Found by** an independent tester (a model) of the fixes to the audit.

**How it showed.** A voucher that had logged a removal took a checkpoint within the hour, and then named nobody.

**Cause.** The fix for orders made of logged votes dropped every order of the last hour at a checkpoint.

**Fix.** It drops only those that came after the last entry that the device had accepted. That still lost the deciders of a removal that was signed at this device while it was out of touch, as an independent tester (a model) of the last mends showed. That is [mended too](catching-up-still-erases-the-deciders-of-a-removal-seen-before-its-seal.md).

**Cost.** A checkpoint reads the notes of all entries.

**Test.** `TestCatchingUpKeepsTheDecidersOfWhatWasLoggedBefore` in `internal/core/account`.
