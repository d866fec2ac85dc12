# A site shows as dark though it answers

**Found by** a model, reading the limits.

**How it shows.** A site that reaches only one collector raises `site-dark` at the other vouchers. So does a gateway that goes back to a release which gives no pulse.

**Cause.** It takes M collectors to say that a site is there. And the answer to a knock, which is all that such a release gives, is the same each time.

**Still open.** Both are the price of a promise. To believe one collector would let one liar hide a dark site, and to believe a knock after a pulse would let a relay hide one by a replay.
`TestTwoLiarsCannotHideADarkSiteAndThreeCan` and `TestReplaysDoNotHideADarkSite` forbid those. The first case could be mended by pulses that their site signs, which is a new message. The alarm errs on the safe side.

**Test.** `known_test.go` in `internal/core/fleet`, which is expected to fail.
