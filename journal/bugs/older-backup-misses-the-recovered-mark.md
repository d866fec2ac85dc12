# One recovered admin forked the log, if the backup was older than format 5

- **Found by** an independent tester (a model) of [the mark on a recovered key's votes](recovery-that-no-voucher-heard-forks-the-log.md).
- **How it showed.** An admin lost the record, and recovered at a laptop. With one other admin, that key then had a voucher that was restored in format 4 seal a rival of a removal.
- **Cause.** The mark was one of a vote's denials, which earlier formats refuse, so the tool left it out.
- **Fix.** The mark is now an item of the vote's `Heard`, under a key that is nobody's. Every release that reads format 3 verifies it, passes it on and ignores it. An answer to the challenge admits a recovery in every format.
- **Still open.** A vote in format 1 or 2 has no such room: its signature covers only the entry, checked denials and its time. There the voucher must hear of the recovery before the vote.
- **Cost.** About 40 bytes in those votes. In older formats too, a restore needs one more admin for each marked record.
- **Test.** `TestARecoveredRecordMarksItsVotesUntilALaterOneIsAccepted` in `signer`.
