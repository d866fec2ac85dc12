# `receipts` omitted a dark site while its new gateway was on the bench

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** A dark clinic's replacement gateway ran at the head office. `receipts` named no silent site, so nobody sent the text, and the thief still connected there.

**Cause.** Any voucher's receipt, or its standby's, counted for its whole site.

**Fix.** Each gateway is asked whether it has met two of the site's computers on a LAN, or the only one. One that says no does not count. Nor does a standby or a replacement that does not answer. The first fix asked only those, and a second tester enrolled the gateway without `--replace`.

**Cost.** One datagram each way for each gateway. While a spare runs the seventh release, or a gateway shares no LAN with its network, its site is listed whenever a receipt is missing.

**Test.** `TestASpareAnswersForItsSiteOnlyOnceItHasMetIt` in `internal/core/fleet`, and `TestASiteIsSilentUntilADeviceThatStaysThereHasSigned` in `internal/core/receipt`.
