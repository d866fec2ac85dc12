# One recovered admin forked the log, if the backup was older than format 5

- **Found by** an independent tester (a model) of [the mark on a recovered key's votes](recovery-that-no-voucher-heard-forks-the-log.md).
- **How it showed.** An admin lost the record, and recovered at a laptop. With one other admin, that key then had a voucher that was restored in format 4 seal a rival of a removal.
- **Cause.** The mark was one of a vote's denials, which earlier formats refuse, so the tool left it out.
- **Fix.** In formats 3 and 4 the mark is now an item of the vote's `Heard`, under a key that is nobody's. Every release that reads format 3 verifies it, passes it on and ignores it. In every format, a command at a restored voucher admits the recovery before it signs.
- **The first attempt** marked removals too, which [the second release then missed](marked-removal-misses-an-old-device.md).
- **Last fix.** A vote has no such room in format 1 or 2, or if it signs an order of format 3. Now [no vote proves a voucher](../unproven-disks.md), and an answer to its challenge bears the mark in every format.
- **Cost.** About 40 bytes in those votes. In older formats too, a restore needs one more admin for each marked record.
- **Test.** `TestARecoveredRecordMarksItsVotesUntilItsOwnChangeIsAccepted` in `signer`.
