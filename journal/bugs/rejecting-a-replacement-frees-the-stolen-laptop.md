# Rejecting a replacement freed the stolen laptop

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** Rejecting a wrong replacement withdrew the admin's separate `remove`, ended the quarantine and dismissed the report of the theft.
- **Cause.** A rejection was of every key that the change removes.
- **Fix.** It takes back the admin's signature on the old key only if that came with this replacement alone, opposes nobody if the removal has other backing, and dismisses no report.
- **Cost.** A removal that was signed behind its admin's own replacement has no entry of its own. Others cannot tell it from the replacement's order until that admin rejects the replacement.
- **Test.** `TestRejectingAReplacementLeavesASeparateRemoval` in `internal/core/signer`.
