# The page's Approve all signed a convicted admin's changes

- **Found by** an independent tester (a model) of the approval page.
- **How it showed.** One tap backed the double-signer's addition of a stranger.
- **Cause.** The rule was only in the command.
- **Fix.** Both use `Session.Routine`, and the card warns.
- **Cost.** None.
- **Test.** `TestApprovingAllLeavesOutAConvictsOrder` in `internal/core/signer`.
