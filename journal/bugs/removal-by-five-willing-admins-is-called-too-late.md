# A removal by five willing admins was called too late

- **Found by** an independent tester (a model) of a theft from its report to the audit.
- **How it showed.** An admin rejected a removal, five others completed it, and the first then helped to log it. `pending` and the event said that its withdrawal had been passed over.
- **Cause.** Once a key is logged the ledger has only the entry's votes, and took them for the order's signers.
- **Fix.** An admin votes for a removal that it has rejected only once the order is complete. So an entry with such a vote says nothing of who decided it.
- **Cost.** If an order really was completed too late, and the admin who withdrew then helps to log it, `pending` stops saying so. `log` and the record still do.
- **Test.** `TestLoggingARemovalThatOneHasRejectedMakesNothingLate` in `internal/core/signer`.
