# An old backup of a gateway renewed its cut-off site

**Found by** an independent tester (a model) of disks and clocks.

**How it showed.** A gateway was restored from when it was the only voucher. It confirmed itself, caught up from its site, and gave everyone there a new lease, so a thief stayed in past the old one.

**Cause.** Three things that were earned under one set of vouchers outlived it: the voucher's confirmation, the grants that it made while it was behind, and its own lease.

**Fix.** A confirmation stands after a change of sealers only as far as a quorum of the new ones have answered. A grant counts for nothing if its voucher had not reached the last such change. A sole sealer whose log moves on by an authority entry that it did not seal lapses, and recovers afresh.

**Cost.** After a change of sealers, grants that are under way are asked for again, and a carried file from before the change no longer renews a site that holds it. A sole voucher that is reseated lapses until the new ones renew it.

**Test.** `TestAGatewayRestoredFromWhenItWasTheOnlyVoucherRenewsNobody`, with the gateway catching up before and after it first grants.

A restored sole voucher that meets no device with a newer log cannot know that it is not alone. It counts among the lying vouchers.
