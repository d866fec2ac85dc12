# A recovery that a voucher did not hear of let it fork the log

- **Found by** the developer (a model) of [an earlier fix](other-restored-vouchers-trust-a-recovered-key.md), as what that left open.
- **How it showed.** A voucher and one admin's record are restored. The record is recovered while the voucher is off or cut off, or with `recover --desk --force`. That admin and four who never saw a lost entry then have the voucher seal its rival.
- **Cause.** That a record was old was known only to the vouchers that were told at the time.
- **Fix.** The record itself remembers, and each of its votes bears a signed mark until one is accepted. A restored voucher never counts such an admin as heard. A key is spared if its device was level with a quorum of proven vouchers. Refusing `recover` until a quorum had heard was rejected: three such keys would block the reseat of dead vouchers. Earlier formats refuse a vote with any further mark, so the fix needs format 5.
- **Cost.** 32 bytes in those votes, and one more admin at a restore for each marked record. `recover` waits up to twice more for silent vouchers.
- **Test.** The script `key_recovered_unheard`, `TestAVoteSaysThatItsRecordIsOldToAVoucherThatHeardOfNoRecovery` in `replica`, `TestARecoveredRecordMarksItsVotesUntilOneIsAccepted` in `signer`, and `TestARecoveredDeskMarksItsVotes`.
