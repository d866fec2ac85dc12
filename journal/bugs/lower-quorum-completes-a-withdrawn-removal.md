# A lower quorum completed a withdrawn removal

**Found by** an independent tester (a model) of the bugs that the manual admitted.

**How it showed.** Lowering the quorum from seven had six votes. Five admins signed a removal, and all withdrew. A seventh, who had heard that, voted for the lower quorum. An old export then cut the phone off for good.

**Cause.** The entry holds the withdrawals that its proposer had heard, and no voter checked it against its own.

**Fix.** A voter refuses an entry that lowers the quorum if it lacks withdrawals that, with the signatures that stand, could make up the new quorum. Those who have voted treat it as outdated, and it is drafted afresh. This is in the tools, so it protects existing logs.

**Cost.** The change then needs its votes again, which `approve --all` gives.

**Test.** `TestALowerQuorumHoldsWhatWasWithdrawnWhileItWaited`.

**Tried and dropped.** Refusing for any missing withdrawal would let one admin block the change for ever, by withdrawing things that nobody signed.
