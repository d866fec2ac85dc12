# The page at a dark clinic showed a take-back as counted

- **Found by** an independent tester (a model) of the clients and connectors.
- **How it showed.** For 18 s after a clinic's uplink failed, a desk on one of its ordinary devices said "You rejected it" with no warning, while the signature still counted elsewhere.
- **Cause.** With no link to a voucher of another site, the desk took an answer from its own gateway for being in touch.
- **Fix.** If any other site has a voucher, only those count.
- **Cost.** While its page is open, such a desk asks up to four far vouchers each second, where it asked its gateway. Sites that share a network still count as one.
- **Test.** `TestADeskThatReachesOnlyItsOwnGatewayIsCutOff` in `internal/people/desk`.
