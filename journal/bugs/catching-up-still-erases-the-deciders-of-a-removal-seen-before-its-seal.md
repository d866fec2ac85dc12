# Catching up lost or mistook the deciders of a removal

**Found by** an independent tester (a model) of the audit, and its developer.

**How it showed.** A voucher at which a removal was signed named nobody after a checkpoint. A device that held the entry before it fell behind named the voters.

**Cause.** A checkpoint dropped every recent order, as it might be made of votes. And a peer that was ahead sent only that kind.

**Fix.** A decision that has been held against its saved entry is noted as such, and kept. A peer that knows of other deciders sends their order first, and the usual one after it, so no delivery depends on this. The receiver alone cannot tell the two apart, so a peer that does not know still misleads it.

**Cost.** A note for each removal until it is sealed, and one more message where deciders and voters differ.

**Test.** `TestCatchingUpKeepsTheDecidersOfARemovalThatWasSavedHere` in `internal/core/account`, and `TestASiteThatFellBehindLearnsWhoDecidedARemoval` in `internal/core/replica`.
