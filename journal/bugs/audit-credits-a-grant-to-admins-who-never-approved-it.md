# The audit credited a grant to admins who had approved only a pardon

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After a freeze the thaw carried a saved grant, and the CSV gave the thaw's voters as its signers.

**Cause.** Every change had the voters of the entry that logged it.

**Fix.** A device notes the first quorum that it sees for a change, and keeps the note if another entry logs it. Without a note, a change in a thaw has no signers.

**Cost.** A record for each change while it waits for its seal. A device that missed the saving cannot tell that an entry other than a thaw only carries a change.

**Test.** `TestACarriedChangeWasDecidedByThoseWhoSavedIt` in `internal/core/account`.
