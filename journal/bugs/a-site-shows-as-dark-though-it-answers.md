# A site shows as dark though it answers

**Found by** a model, reading the limits.

**How it shows.** A site that reaches only one collector raises `site-dark` at the other vouchers. So does a gateway that goes back to a release which gives no pulse.

**Cause.** It takes M collectors to say that a site is there. And the answer to a knock, which is all that such a release gives, is the same each time.

**Fix.** The voucher that does hear the site [carries its signed pulse](../seeing-the-fleet.md#a-site-that-reaches-one-collector) to the collectors. Knocks have gone, with the releases that gave no pulse.

**Test.** `carry_test.go` in `internal/core/fleet`.
