# A proposal that the log had passed kept restored vouchers shut

- **Found by** an independent tester (a model) of backups and restores.
- **How it showed.** A proposal was taken back 40 entries before the backup. After the restore, a quorum signed as the runbook says, and no voucher granted a lease.
- **Cause.** A ledger keeps entries that the log has passed. The voucher counted them among those that it may have sealed, and no new entry can extend one.
- **Fix.** An entry that does not extend the accepted head is not in doubt. A ledger holds none that it cannot place.
- **Test.** `TestAnEntryThatTheLogHasPassedIsNotInDoubt` in `replica`.
