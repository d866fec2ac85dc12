# A restored voucher and one that had been off renewed a removed laptop

**Found by** an independent tester (a model) of the operator's tools, in the round that fixed it.

**How it showed.** Two of three vouchers sealed a removal. One was restored from before it, and made a quorum with the third, which had been off. Both gave leases without the removal.

**Cause.** The core was never told that its disk was a copy, so the voucher's own word counted.

**Fix.** A restored sealer neither votes, grants nor confirms another until it has heard from one of every quorum that it could have been in. Of three vouchers that takes both others. Larger sets need no more than before.

**Cost.** With three vouchers, a restored one waits while either other is out of reach. If that one is dead, the admins must reseat.

**Test.** `TestARestoredVoucherAndOneThatWasOffAreNoQuorum`.
