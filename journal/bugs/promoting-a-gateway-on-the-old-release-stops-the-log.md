# Promoting a gateway on an old release stopped the log

- **Found by** an independent tester (a model) of the operator's tools.
- **How it showed.** After a switch to format 3, `voucher add` took a gateway that could not read the log. Nothing was sealed again.
- **Cause.** Any answer counted.
- **Fix.** In a log that has switched its format, a quorum of the new set must also sign that they read it.
- **Cost.** There, a change of vouchers waits a few seconds for any device that is off.
- **Test.** `TestARollCallOfAFormatNeedsNoVoucherAndTakesNoOldAnswer`.
