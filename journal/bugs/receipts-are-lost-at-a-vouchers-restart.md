# Receipts were lost at a voucher's restart

**Found by** a model, reading the limits.

**How it showed.** A laptop that had signed and gone off counted as missing.

**Cause.** Vouchers kept receipts in memory.

**Fix.** They store them, within the same bound.

**Cost.** One more commit on a voucher after each removal, which nothing waits for.

**Test.** `TestAReceiptOutlastsItsVouchersRestart` in `internal/core/replica`.
