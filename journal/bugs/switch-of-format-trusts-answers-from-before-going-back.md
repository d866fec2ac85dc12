# The switch of format trusted answers from before a device went back

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Once anyone had seen the prompt of `set format 3`, devices that then went back to the earlier release still counted as able to follow. The switch was saved and could not be sealed.

**Cause.** The answer is a receipt, and receipts are kept, since a bar is for good. What a device reads is not.

**Fix.** The asker and each voucher drop those answers once nobody has asked for 10 s.

**Cost.** Each approver's prompt asks the devices again. A voucher of the third release still answers from its file, so upgrade the vouchers first.

**Test.** `TestADeviceMustSayAgainThatItReadsAFormat`.
