# A restored key signed the removal that it had rejected

- **Found by** an independent tester (a model) of the operator's tools.
- **How it showed.** After a restore and `recover`, `approve --all` gave the fifth signature on a false alarm that its admin had rejected.
- **Cause.** The record took its withdrawals back from the device, and not the list of rejections that `--all` goes by.
- **Fix.** A withdrawal that the record has forgotten refills that list.
- **Cost.** None.
- **Test.** `TestARejectionOutlastsARestore` in `internal/core/signer`.
