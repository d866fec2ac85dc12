# Replacing two admins raised the quorum

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** A second `admin add --replace` before the first seating left a quorum of 6.
- **Cause.** The seating came last in their entry, where it is one step too many (A5).
- **Fix.** It goes ahead of any other change of admins, or else waits for the next entry.
- **Cost.** None.
- **Test.** `TestASecondSuccessorRaisesNoQuorum` in `internal/core/signer`.
- **Also tried.** Sorting it first was not enough: the proposer's entry did not hold it, and the others added it behind.
