# A lapsed site got a fresh lease on screen when its stolen gateway was replaced

- **Found by** an independent tester (a model) of [the fix for a replacement in one step](gateway-swap-raises-site-dark.md).
- **How it showed.** The gateway was removed, and replaced in a second change. Its site then showed a whole lease, though its devices were lapsed.
- **Cause.** A site with nobody to speak for it lost its former voucher's last word.
- **Fix.** A dark site keeps that word, also across a restart. It still shows no health until it has a speaker again: its laptops may have left it for good, and it would then be lapsed for ever.
- **Cost.** A voucher goes on storing that word each round, as for any silent site.
- **Test.** `TestALapsedSiteStaysSoWhenItsGatewayIsRemovedAndLaterReplaced` in `internal/core/fleet`.
