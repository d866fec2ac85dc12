# The audit named those who logged a removal as its deciders

**Found by** an independent tester (a model) of the admitted limits.

**How it showed.** A voucher that was off named the five who signed the entry, and the others the five who had signed the order.

**Cause.** The entry's voters stood in for signers who were not known. The first fix ended only that, and the case still failed: the ledger also makes an order of an entry's votes, and that was noted as the decision. The second left out only entries that came sealed, but the seal can follow.

**Fix.** No order is noted for a removal that first comes in an entry with its quorum, and an account without one says that the signers are unknown. Such a record for an auditor has version 3.

**Cost.** `signers` is empty on a device that missed the order, and earlier releases cannot check its record. Notes that an earlier release made are kept as they are.

**Test.** `TestWithoutACompleteOrderTheSignersAreUnknown` in `internal/core/account`.
