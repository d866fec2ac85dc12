# One admin's old votes reopened a restored gateway

- **Found by** an independent tester (a model) of freezes, reseats and history.
- **How it showed.** A restored sole voucher waited for its devices or for a quorum of admins. One admin ran a command there, and it gave a lease to a laptop that had been removed since the backup.
- **Cause.** That admin had completed the first entry after the backup, so the tool kept all its votes and sent them again. They were new to the restored disk, and came by a local command, which was all that [the wait](restored-sole-voucher-skips-its-wait.md) asked.
- **Fix.** A vote counts only if the time that it states falls since the daemon started, and if its command brought no other admin's vote for that entry. Votes in format 1 state no time, so there only the second test applies: a quorum whose tools each send just their own old vote would still end the wait.
- **Cost.** A phone's vote does not count if its clock is over a minute fast, or slow by more than the daemon has run.
- **Test.** `TestVotesThatToolsSendAgainDoNotWakeASoleVoucher` in `internal/core/replica`.
