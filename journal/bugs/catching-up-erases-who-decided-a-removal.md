# Catching up erased who had decided a removal

**Found by** an independent tester (a model) of the fixes to the audit.

**How it showed.** A voucher that had logged a removal took a checkpoint within the hour, and then named nobody.

**Cause.** The fix for orders made of logged votes dropped every order of the last hour at a checkpoint.

**Fix.** It drops only those that came after the last entry that the device had accepted.

**Cost.** A checkpoint reads the notes of all entries.

**Test.** `TestCatchingUpKeepsTheDecidersOfWhatWasLoggedBefore` in `internal/core/account`.
