# A reseat seated vouchers that could not read the log

- **Found by** an independent tester (a model) of the log and its tools, by reading.
- **How it showed.** After a switch to format 3 and the loss of the voucher, `reseat` to a device of the second release was saved without a word. That device cannot read the reseat, so it could not seal it until it was upgraded.
- **Cause.** Such a device answers a roll call as before. `voucher add` also asked for receipts of the format, and `reseat` did not. Nor did the removal of a voucher, or `voucher add` while the switch still waited.
- **Fix.** One roll call of formats serves all three. The device sends each member the demand for a receipt that a voucher would, and takes the answer itself. Every release that reads format 2 or 3 answers that from any member, so no message is new. It asks for the format that holds once all that waits has landed.
- **Ruled out by reading.** Receipts are gathered by vouchers, so with those gone the old check would refuse every reseat. `Level` fails for a healthy device whose summary was cut to fit.
- **Cost.** One more round trip, only in a log that has switched format. There the tool needs a daemon of this release. A device that the reseat itself enrols is no member yet and cannot be asked anything, which the tool says.
- **Test.** `TestARollCallOfAFormatNeedsNoVoucherAndTakesNoOldAnswer`.
