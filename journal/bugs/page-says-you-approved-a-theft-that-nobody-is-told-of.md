# The page said "You approved it" of a theft that nobody was told of

- **Found by** an independent tester (a model) of a theft from its report to the audit.
- **How it showed.** An admin had approved a false alarm that a quorum rejected. When the phone was really stolen, its card offered no way to sign.
- **Cause.** The card took any signature of the admin's for an answer, though no change waited.
- **Fix.** It is an answer only while a change that removes the device waits, and no quorum has rejected that signature (`Session.Asking`).
- **Cost.** None.
- **Test.** `TestATheftCanBeApprovedAfterOnesOwnFalseAlarm` in `internal/people/desk/wallet`, and in a browser `TestATheftIsApprovedOnThePageAfterItsAdminsOwnFalseAlarm`.
