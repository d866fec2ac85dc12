# Withdrawn signatures removed another device on their list

**Found by** an independent tester (a model) of the bugs that the manual admitted.

**How it showed.** Four admins signed against a phone and a laptop, and withdrew. A fifth completed the phone's removal unawares. One more signature then cut the laptop off too, at a gateway that held all four withdrawals.

**Cause.** The phone's order needs the four signatures, so they were kept, and they counted for every key on their list.

**Fix.** A device counts only the signatures that stand. If others would make up a quorum with the withdrawn ones, `Ledger.keepsBack` keeps them out of every message and file, since a reader obeys a quorum that arrives whole.

**Cost.** Until the first removal is logged, signatures against the second by admins who have not heard of the withdrawals add up only at the device where they arrive.

**Test.** `TestWithdrawnSignaturesThatOneKeyNeedsCountAgainstNoOther`, in both orders of arrival.

**Tried and dropped.** Only leaving them out of the count. The device would then hold a whole quorum, and any export or answer of its would bar the laptop elsewhere.

The first fix dropped such a signature. An independent tester (a model) of the fixes to how signatures are counted showed that five which came one at a time then never added up, and that one which had been dropped could still leave in a gateway's batch with the first order.
