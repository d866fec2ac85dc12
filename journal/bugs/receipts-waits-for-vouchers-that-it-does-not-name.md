# `receipts` did not name the vouchers that it waited for

- **Found by** an independent tester (a model) of the fixes to the log and its tools.
- **How it showed.** After a reseat to one voucher it said "no known end until a quorum of vouchers has signed", though that one had.
- **Cause.** The end also waits for the vouchers that the reseat passed over, and the report did not carry that.
- **Fix.** The report, the command and the console name them.
- **Cost.** One more field in the JSON, `passed_over`.
- **Test.** `TestNoEndOfLeasesIsClaimedWhileVouchersThatAReseatPassedOverMayGrant` in `internal/core/replica`.
