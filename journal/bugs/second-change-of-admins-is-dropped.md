# A second change of admins was signed and dropped

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** Five admins were replaced in two commands. They shared an entry, where the second did nothing.
- **Cause.** The log measures a whole entry's step from its judges (A5). The tool measured each change from the one before.
- **Fix.** `Roster.Continue` applies a change as the rest of an entry, for the refusal, the prompt and the conflicts. After a race, `approve --all` leaves the second out.
- **Cost.** The second must wait until the first is accepted.
- **Test.** `TestTwoChangesOfAdminsAreJudgedAsOneEntry` in `internal/core/signer`.
