# Receipts say that leases have ended while a thief is served

- **Found by** an independent tester (a model) of leases.
- **How it showed.** `receipts` and the signed record gave a past time, while a cut-off PC answered the thief for another lease. It followed the removal of a voucher that a reseat had passed over, or the promotion of machines that had held the order at a dark site.
- **Cause.** A removed voucher was left out, as if it had never granted. Today's sealers counted from when they first held the order, though others were then in office.
- **Fix.** A passed-over voucher counts as granting until its removal. A sealer counts from the later of its bar and its seating, or from when it saw the removal logged. Both the asker and each voucher apply that.
- **Cost.** After a change of vouchers, an ordinary device gives a later bound than a voucher does, until it restarts. One that has restarted relies on the vouchers' word, so those must be upgraded.
- **Test.** `TestAnOrderThatNewVouchersHeldEarlierEndsNoLeaseSooner` and `TestAPassedOverVoucherGrantsUntilItIsRemoved`.
