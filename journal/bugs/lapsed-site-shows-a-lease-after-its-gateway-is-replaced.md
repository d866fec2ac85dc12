# A lapsed site shows a whole lease after its gateway is replaced

- **Found by** an independent tester (a model) of the desk, the alerts and the audit.
- **How it showed.** A lapsed site's dead gateway was replaced by one that had not arrived. The site went back to `dark`, with a whole lease left.
- **Cause and fix.** Those of [the false alarm on a swap](gateway-swap-raises-site-dark.md): the site now keeps its old voucher's last word, and a new voucher does not restart a dark site's clock.
- **Cost.** None. If the gateway is removed first and nobody is left to speak, the site has no health until the next is added, and is then `dark` with leases that "may have ended".
- **Test.** `TestALapsedSiteStaysSoWhenItsGatewayIsReplaced` in `internal/core/fleet`.
