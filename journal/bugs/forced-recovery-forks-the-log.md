# A key that was recovered by force let a restored voucher fork the log

- **Found by** an independent tester (a model) of restores, whose first find was fixed only by a refusal that `--force` overrode.
- **How it showed.** The only voucher and one admin's key were restored. After `recover --force`, that admin and one who had not signed sealed a rival of a lost removal.
- **Cause.** The voucher took a recovered key's word that it had cast no other vote.
- **Fix.** `recover` tells a waiting voucher that the key's record is old, and the voucher stores that and never counts that admin as heard. The command succeeds once one admin of every quorum has been heard, or all who have kept their records. A key has no `--force`. Nor does any record catch up, by hand or by an agent or desk, at a device whose vouchers say that they were restored. A desk keeps `--force`, because it cannot be carried to the voucher. [What is left](../unproven-disks.md#what-no-rule-can-give).
- **Cost.** One more admin must come for each old record. If old records and keys that are lost for good make a quorum, `recover` never succeeds at that voucher.
- **Test.** `TestAnAdminWhoseRecordIsOldTooIsNoWitness` in `replica`, and the script `key_restored_with_voucher`.
