# Withdrawn signatures removed another device on their list

**Found by** an independent tester (a model) of the bugs that the manual admitted.

**How it showed.** Four admins signed against a phone and a laptop, and withdrew. A fifth completed the phone's removal unawares. One more signature then cut the laptop off too, at a gateway that held all four withdrawals.

**Cause.** The phone's order needs the four signatures, so they were kept, and they counted for every key on their list.

**Fix.** `Ledger.forgo`: if they would make up a quorum against another key, the device lets go of a signature that no order needs, as it does with votes. `pending` no longer counts them for that key.

**Cost.** That signature is fetched again once the first removal is logged. Five signatures that stand still remove the key at once.

**Test.** `TestWithdrawnSignaturesThatOneKeyNeedsCountAgainstNoOther`, in both orders of arrival.

**Tried and dropped.** Only leaving them out of the count. The device would then hold a whole quorum, and any export or answer of its would bar the laptop elsewhere.
