# Approving all signed a convicted admin's removal

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** Those who thawed the log cut off a device that only the double-signer had named, during the freeze.
- **Cause.** The rule looked at votes, and a removal in a freeze has only its order. The page lacked the rule altogether.
- **Fix.** `Session.Routine` says what approving all covers, for the command and the page, and counts an order's signers.
- **Cost.** None.
- **Test.** `TestApprovingAllLeavesOutAConvictsOrder` in `internal/core/signer`.
