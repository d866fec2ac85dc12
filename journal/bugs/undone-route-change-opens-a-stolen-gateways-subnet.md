# An undone route change opened a closed subnet

- **Found by** an independent tester (a model) of the operator's tools.
- **How it showed.** Undoing a change to a removed gateway's route left its subnet released.
- **Cause.** An undoing is an opposite change, and some changes have none.
- **Fix.** `reject --undo` cancels instead. In format 1 or during a reseat, where it cannot, it applies both changes first, and refuses unless all is as it was.
- **Cost.** Some changes cannot be undone there. They can be approved, and reversed afterwards.
- **Test.** `TestNothingIsUndoneThatWouldStay`, `TestFiveWhoAskCancelAChangeThatItsProposerStillWants` in `internal/core/signer`.
