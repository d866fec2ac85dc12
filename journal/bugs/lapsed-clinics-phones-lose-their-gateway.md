# A lapsed clinic's phones lost their gateway

**Found by** an independent tester (a model) of the whole mesh under load.

**How it showed.** The standby led, and the phones could not reach even the gateway.

**Cause.** A lapsed standby that is no voucher may have no tunnel to a phone.

**Fix.** The voucher takes the lead when both have lapsed. If both are vouchers, the leader passes its phones' packets to the other. Letting any standby do that would break the rule that a lapsed device keeps tunnels only to vouchers.

**Cost.** One takeover at the lapse.

**Test.** `TestALapsedPairIsLedByItsVoucher` in `internal/device/gateway/pair`, and `TestALapsedPairPassesItsPhonesOnlyBetweenVouchers` in `internal/core/policy`.
