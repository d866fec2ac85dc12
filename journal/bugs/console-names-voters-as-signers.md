# The console named admins who had rejected a change as its signers

- **Found by** an independent tester (a model) of the approval page and the console.
- **How it showed.** Two admins rejected a queued change, and three approved it. History named the entry's voters, among them both who had rejected it. It also cut "by delegation" off a long entry, and showed a reseat's confirmation as a blank row.
- **Cause.** The page worked out the deciders for itself, and never read the approvals or an entry's notes.
- **Fix.** The daemon names each change's deciders by the rule that the CSV uses, and History shows those, or "unknown". The delegate, reason and time are never cut.
- **Cost.** `log --json` has one more field, `deciders`.
- **Test.** `TestHistoryNamesWhoDecidedAndNotWhoVoted` in `internal/people/console`.
