# A stale policy file gave back a withdrawn rule

- **Found by** an independent tester (a model) of the clients.
- **How it showed.** The admins withdrew a rule for `network:clinic-*`, and a clinic was added. The old file then applied with no refusal. The same cause made `policy apply` refuse a pattern that only took in a new clinic.
- **Cause.** `policyfile.Undone` compared rules for equality, and so by their lists of networks.
- **Fix.** A file undoes a withdrawal if it grants anything that was withdrawn and is not allowed today, by the test that the log's merge uses. A rule that gives way to a wider one is not undone.
- **A wrong first fix.** A tester (a model) showed that a later file's withdrawal of an overlapping rule then hid the one by hand. A file now has the last word only on the very same rule.
- **Cost.** After a wide rule is withdrawn by hand, a file that adds a narrow one within it needs `--overwrite`.
- **Test.** `TestAFileUndoesAWithdrawalIfItGrantsAnyOfIt` in `internal/core/policy/policyfile`.
