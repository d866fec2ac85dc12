# A fork raised no alert

- **Found by** a developer (a model), comparing a fork with a double signature.
- **How it showed.** A device that saw a fork logged it once. No metric or alert showed it, and the next problem of any kind took its place in `status`.
- **Cause.** It was kept as the device's latest problem.
- **Fix.** The device remembers each voucher that differs, until that agrees or is removed. `status`, the metric `qmesh_log_forked` and a critical alert show it. It freezes nothing, because one voucher's word is no proof, and a stolen one could stop the log.
- **Cost.** None.
- **Test.** `TestADeviceSaysThatItsVoucherHasAcceptedAnotherEntry` in `replica`, and the tests of metrics and alerts.
