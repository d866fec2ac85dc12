# A dismissed report waits on behind one voucher

- **Found by** the developers, who listed it as a known issue.
- **How it showed.** Before format 4, a device that first heard of a report after its dismisser had retired kept it open, unless it had links to M vouchers.
- **Cause.** Such a report is undated, so a retired admin's dismissal counts only on the word of M vouchers. Only linked ones were heard.
- **Fix.** When a link sends such a dismissal, the device sends the report to up to 2M other vouchers, in turn. Those that hold the dismissal answer with it.
- **Cost.** A few datagrams with each repeat of that report. A voucher of the fifth release answers only over a link.
- **Test.** `TestADeviceBehindOneVoucherAsksOthersAboutARetiredAdminsDismissal`.
