# A pardon revived an approval

- **Found by** an independent tester (a model) of the log.
- **How it showed.** A change stood at four approvals during a freeze. The pardon decided it, with the approval that the conviction had ended.
- **Cause.** The tally left an approval out only while the evidence was held.
- **Fix.** As for [a removal](convicted-key-still-signs-removals.md): later approvals say that the convict has withdrawn, and from format 5 on devices drop its approvals.
- **Cost.** A pardoned admin approves such a change again.
- **Test.** `TestAPardonRevivesNoApproval`.
