# A slow clock at `recover` let one admin fork the log

- **Found by** an independent tester (a model) of the second fixes to restores. A model that read the first fix saw what it left.
- **How it showed.** An entry that was older than the recovery ended its mark. That admin then helped to prove a restored voucher.
- **Cause.** A fix had made the mark end with any accepted entry that is dated later.
- **First fix.** It also needs an accepted vote that the key has cast since. But that could be for an older entry.
- **Second fix.** The key's first vote ends nothing, and dates the recovery again. So does any vote by a clock that is a minute behind all the entry's other votes, and the vote after that.
- **Rejected.** Dating the recovery after every waiting entry misses those that arrive later, and one fast clock would keep the mark for years.
- **Still open.** The clock stays slow, and two older entries arrive in turn, each after that clock has passed its date. The tool sees just what it would with a right clock and new entries. Only a change that the key itself has proposed since is provably new. To wait for one would mark for good every admin who only approves, and one lost key could then keep restored vouchers shut for ever.
- **Cost.** The mark lasts for two changes on which that admin votes.
- **Test.** `TestOnlyAnEntryFromAfterARecoveryEndsIt` and `TestVotesForOlderEntriesEndNoRecoveryThatASlowClockDated` in `signer`.
