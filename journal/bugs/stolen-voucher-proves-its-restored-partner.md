# A stolen voucher proved its restored partner

- **Found by** an independent tester (a model) of restores.
- **How it showed.** One of two vouchers was stolen, removed and reseated away. The other was restored from before the theft. The stolen one answered its poll, and was served.
- **Cause.** One witness of every quorum holds each lost seal, but a reseat is sealed by the new vouchers alone.
- **Fix.** One voucher never proves a restore, so one of two waits for the admins, as a sole one does.
- **A failed attempt.** At first a second device's word was enough. One that had been off since before the removal agreed with the thief. Even all the devices of the backup's time may be as stale.
- **What is left.** With more vouchers, enough of the others still prove it, though each may be stolen or stale. They answer just as they would had nothing been removed, and would lease a voucher that had only been off. Only the admins' word at every restore could tell. That has not been built: every rebuilt gateway would need five admins, and the same stale vouchers would still serve the thief themselves.
- **Cost.** A mesh of two vouchers needs a quorum of admins after either is restored or rebuilt. Its leases run down meanwhile.
- **Test.** `TestOneOfTwoVouchersDoesNotProveTheOtherAlone` and `TestAStolenVoucherAndAStaleLaptopDoNotProveARestoredOne` in `replica`.
