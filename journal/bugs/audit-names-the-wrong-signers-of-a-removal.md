# The audit named those who logged a removal as its deciders

**Found by** an independent tester (a model) of the admitted limits.

**How it showed.** A voucher that was off named the five who signed the entry, and the others the five who had signed the order.

**Cause.** The entry's voters stood in for signers who were not known. The first fix ended only that, and the case still failed: the ledger also makes orders of a logged entry's votes, and those were noted as the decision.

**Fix.** No order is noted once the log has removed the key, and an account without one says that the signers are unknown. Such a record for an auditor has version 3.

**Cost.** `signers` is empty on a device that missed the order, and earlier releases cannot check its record. Notes that an earlier release made are kept as they are. A device that first hears of a removal by an entry that is saved and not yet sealed still names its voters.

**Test.** `TestWithoutACompleteOrderTheSignersAreUnknown` in `internal/core/account`.
