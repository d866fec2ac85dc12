# A slow clock at `recover` let one admin fork the log

- **Found by** an independent tester (a model) of the second fixes to restores. A model that read the first fix saw what it left.
- **How it showed.** An entry that was older than the recovery ended its mark. That admin then helped to prove a restored voucher.
- **Cause.** A fix had made the mark end with any accepted entry that is dated later.
- **First fix.** It also needs an accepted vote that the key has cast since. But that could be for an older entry.
- **Second fix.** The key's first vote ends nothing, and dates the recovery again. So does any vote by a clock that is a minute behind all the entry's other votes, and the vote after that.
- **Rejected.** Dating the recovery after every waiting entry misses those that arrive later, and one fast clock would keep the mark for years.
- **Last fix.** Those fixes left a clock that stays slow while two older entries arrive in turn. The mark now ends only when [a change that the key has proposed since](../unproven-disks.md#when-a-recovery-ends) is accepted, and no date is read.
- **Cost.** An admin who only approves must propose one change.
- **Test.** `TestOnlyAChangeThatAKeyHasProposedSinceEndsItsRecovery` and `TestVotesForOlderEntriesEndNoRecovery` in `signer`.
