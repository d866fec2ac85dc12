# Other restored vouchers trusted a recovered key

- **Found by** an independent tester (a model) of [the fix for forced recoveries](forced-recovery-forks-the-log.md), which caused it.
- **How it showed.** Three vouchers and one key were restored. The key was recovered at one voucher, and the other two sealed a rival of an accepted entry.
- **Cause.** Only the voucher at which `recover` ran knew that the record was old.
- **Fix.** `recover` waits until the other admins have saved every entry that the forgotten vote may have completed, after which the key is safe anywhere. If too few have kept their records for that, it cannot wait. So the voucher also tells the other sealers, at once and at each poll. One that is cut off from it throughout [learns it from the votes](recovery-that-no-voucher-heard-forks-the-log.md).
- **Cost.** The other admins approve such an entry, or all sign there, before the key can vote.
- **Test.** `TestRestoredVouchersTellEachOtherWhoseRecordIsOld` in `replica`, and the script `key_restored_with_voucher`.
- **Since replaced.** That rule and its test are gone. Only [answers to a challenge](../unproven-disks.md) now speak for the admins.
