# The runbook seated nobody with a chosen quorum

- **Found by** an independent tester (a model) of the fixes to the admins' commands.
- **How it showed.** `set quorum 5` was refused as having no effect, and the successor stayed out.
- **Cause.** Only `set quorum default` was taken as asking for the seating.
- **Fix.** So is any quorum that is already so.
- **Cost.** None.
- **Test.** `TestAskingForTheChosenQuorumSeatsASuccessor` in `internal/core/signer`.
