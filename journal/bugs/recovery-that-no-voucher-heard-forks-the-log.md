# A recovery that a voucher did not hear of let it fork the log

- **Found by** the developer (a model) of [an earlier fix](other-restored-vouchers-trust-a-recovered-key.md), as what that left open.
- **How it showed.** A voucher and one admin's record are restored. The record is recovered while the voucher is off or cut off, or with `recover --desk --force`. That admin and four who never saw a lost entry then have the voucher seal its rival.
- **Cause.** That a record was old was known only to the vouchers that were told at the time.
- **Fix.** The record itself remembers, and each of its votes bears a signed mark until an entry is accepted whose votes are all dated after the recovery. That trusts the clock at the recovery not to be far behind. A restored voucher never counts such an admin as heard. Refusing `recover` until a quorum had heard was rejected: three such keys would block the reseat of dead vouchers. At first [the mark needed format 5](older-backup-misses-the-recovered-mark.md).
- **The first attempt** forked in four ways, which an independent tester (a model) found. It dropped the mark once a marked vote's entry was accepted, though that may have been sealed before the loss. It set none at a device that had missed the switch, nor while the vouchers answered, though the vote may be at a dark site. And the voucher ignored the entries that a marked admin named.
- **Cost.** 32 bytes in those votes, and one more admin at a restore for each marked record. If that leaves a withdrawn proposal in doubt, the voucher waits for every device.
- **Test.** The script `key_recovered_unheard`, `TestAVoteSaysThatItsRecordIsOldToAVoucherThatHeardOfNoRecovery` in `replica`, `TestARecoveredRecordMarksItsVotesUntilOneIsAccepted` in `signer`, and `TestARecoveredDeskMarksItsVotes`.
- **Since replaced.** That rule and its test are gone. Only [answers to a challenge](../unproven-disks.md) now speak for the admins.
