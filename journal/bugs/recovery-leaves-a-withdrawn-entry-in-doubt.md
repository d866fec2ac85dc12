# One recovery and a withdrawn change keep a restored voucher shut

- **Found by** an independent tester (a model) of [the mark on a recovered key](recovery-that-no-voucher-heard-forks-the-log.md), which caused it.
- **How it shows.** Four of nine admins voted for a change and withdrew it. A fifth has run `recover`. The restored sole voucher waits for every device, though all nine have signed.
- **Cause.** The recovered record may have lost the fifth vote. A whole quorum counts even if it is withdrawn later, so the voucher may have sealed that entry.
- **A failed attempt.** Trusting a recovered key once all the admins have signed woke the voucher. It also forked the log, where the vote had been cast and a laptop that was off held the entry.
- **Why it stays.** In those two histories the voucher gets the same bytes from every admin, and a snapshot's return leaves no trace at the key. Only the devices differ, so each must answer or be removed.
- **Test.** `TestLimitOneRecoveryLeavesAWithdrawnEntryInDoubt` in `replica` shows it. `TestARecoveredAdminMayHaveCompletedAWithdrawnEntry` is the other history.
