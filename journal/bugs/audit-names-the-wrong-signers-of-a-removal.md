# The audit named those who logged a removal as its deciders

**Found by** an independent tester (a model) of the admitted limits.

**How it showed.** A voucher that was off named the five who signed the entry, and the others the five who had signed the order.

**Cause.** The entry's voters stood in for signers who were not known. The first fix ended only that, and the case still failed: the ledger also makes an order of an entry's votes, and that was noted as the decision. The second left out only entries that came sealed, and the third any that came with its quorum. Both missed that a peer sends that order by itself, ahead of the entry.

**Fix.** No order is noted for a removal that first comes in an entry with its quorum. One that came just ahead of such an entry, and is of its voters, is dropped again, as are those of the last hour when a checkpoint skips their entries. An account without one says that the signers are unknown. Such a record for an auditor has version 3.

**Cost.** `signers` is empty on a device that missed the order, and earlier releases cannot check its record. A device that held the entry with too few votes before it fell behind still names its voters. Notes that an earlier release made are kept as they are.

**Test.** `TestWithoutACompleteOrderTheSignersAreUnknown` in `internal/core/account`.
