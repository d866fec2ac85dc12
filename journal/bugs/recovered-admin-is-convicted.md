# A recovered admin was convicted

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** An admin voted, rejected, lost the record and ran `recover`. The tool then denied that vote, and an old laptop's copy froze the log.
- **Cause.** A device may drop a withdrawn vote (W3), and the record was rebuilt from votes alone.
- **Fix.** A forgotten withdrawal marks the entries on which it may have taken a vote back. They bind as votes do, until the log has passed them.
- **Cost.** Until then that admin cannot deny such a change, and an earlier release cannot read its record.
- **Test.** `TestARecoveredAdminDeniesNoVoteThatItTookBack` in `internal/core/signer`.
