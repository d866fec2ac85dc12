# Proposals failed with "the log moved on" while it stood still

- **Found by** an independent tester (a model) of the log.
- **How it showed.** An approved change of admins had lost its place. Every other proposal was told to try again, to no end.
- **Cause.** Nothing can queue behind a change of admins, and the command took any proposal with no place for a lost race.
- **Fix.** It names that change, and the command that gets it logged.
- **Test.** `admin_displaced.txtar`.
