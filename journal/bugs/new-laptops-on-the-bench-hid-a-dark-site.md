# A spare that was set up with two new laptops hid a dark site

- **Found by** a tester (a model), with real daemons.
- **How it showed.** Head office set up a clinic's second gateway and two new laptops on one bench. The clinic went dark and lapsed, and showed as `degraded` with no alert. A restart of the vouchers hid a dark site in the same way.
- **Causes.** The spare took any two of its site's computers for the site, and counted them in its pulse. The vouchers' only sign that the site had a LAN was held in memory. They also gave that sign up once the site's computers had called the spare from afar, which we found only when the first fix failed the tester's script.
- **Fix.** Beside another site's voucher, a spare must meet five of its site's computers, or most of them. Until then its pulse leaves out those that are beside it. The vouchers ask the site's other gateways whether they have met it on a LAN, and store which sites have a spare that waits.
- **A second fix.** Another tester (a model) left one laptop at home, whose call to the spare hid the site again. The spare's company no longer counts once the site is known to have a LAN. It still does if the site was dark before its gateway was replaced, since a network of lone laptops looks the same.
- **Cost.** A replacement that shares its real LAN with another site's voucher shows its site as dark until it has once met that many computers. While a spare waits, each voucher sends one more datagram a round to each of that site's gateways that has not said yes.
- **Test.** `TestNewComputersOnTheBenchDoNotHideTheirDarkSiteEvenAfterARestart` and `TestASecondGatewayThatItsSiteHasCalledDoesNotHideThatItIsDark` in `internal/core/fleet`.
