# `receipts` excused a site that never heard the removal

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** The admins signed at a dark gateway. Another clinic went dark a minute later. The gateway then said that probably only that clinic's receipts were lacking, while the thief connected there.

**Cause.** The order's time to spread counted from this voucher's own bar.

**Fix.** It counts from when a quorum of vouchers held the order, and every voucher that has answered. Without a quorum no site is excused.

**Cost.** A voucher that hears late takes the excuse from sites that fell silent before then, so admins may send a needless text.

**Test.** `TestAnOrderHasSpreadOnlyOnceTheLastVoucherToAnswerHeldIt` in `internal/core/receipt`.
