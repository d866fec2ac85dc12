# A withdrawn vote let a restored voucher fork the log

**Found by** an independent tester (a model) of the fixes for restores.

**How it showed.** After a restore, an admin withdrew a removal that looked undecided, though it had been sealed. A new quorum then signed, and the voucher sealed another entry in its place.

**Cause.** The voucher took a new vote as proof that it held all of that admin's old ones. A tool does not send a withdrawn vote.

**Fix.** An admin with a withdrawal that covers votes beyond the head is heard only by an answer to the challenge. That names every such vote, withdrawn or not.
Counting each admin who withdrew as a voter was rejected: a quorum's rejection would then keep the voucher asleep for good.

**Cost.** Such an admin must sign at the voucher, or another admin must sign too.

**Test.** `TestAVoteThatWasTakenBackMayHaveCountedBeforeARestore` in `internal/core/replica`.
