# A full disk made a voucher wait as if it had lost its votes

- **Found by** an independent tester (a model) of restores, whose find was first fixed only for changes of owner.
- **How it showed.** One of three vouchers had a full disk during an edit. After a restart it waited for both others, so with one down nothing was sealed or renewed.
- **Cause.** A device that could not save a loss of access deleted its stamp, and so looked like a backup. But no vote leaves a device before it is saved.
- **Fix.** The stamp is set aside instead, until the next commit. Such a device still opens no tunnel before it renews, but a voucher needs only a quorum with no unsealed lock. To list more harmless edits would have left the rest. A sole voucher still needs the admins, and one that could not save a bar still counts as restored.
- **Cost.** None.
- **Test.** `TestAVoucherWhoseDiskOnlyRefusedWritesNeedsOnlyAQuorum` in `replica`, and `TestAnOutrunDatabaseIsToldFromItsBackup` in `store`.
