# Five laptops on a course, or a gateway on the bench, hid a dark clinic

- **Found by** an independent tester (a model).
- **How it showed.** Five of a clinic's twelve computers shared another LAN. The clinic went dark and lapsed, and showed as `degraded` with no alert. A new gateway that was being set up at headquarters made it `ok`.
- **Cause.** Any five computers stood in for their site, and any voucher spoke for its network wherever it was.
- **Fix.** If a site has a gateway, five computers count only at the address at which their speaker last met that gateway or most of the site. A spare gateway that has not met its site, and is beside another site's voucher, tells the vouchers in each round to disregard its pulse. "Has not met its site" alone would not do, since a gateway in a data centre never does. A second tester put such a gateway in one rack with another voucher, and its healthy network was dark for good. So the vouchers now also want a sign that the site has a LAN: a stand-in, or an earlier gateway that was in touch with three of its devices.
- **Cost.** A site whose gateway is dead shows as dark if under half of its computers are on, and their speaker has restarted with another address. A bench still hides a dark site if it has no voucher beside it, or the vouchers have no such sign. One with devices of that site has [its own fix](new-laptops-on-the-bench-hid-a-dark-site.md).
- **Test.** `TestFiveComputersSpeakForTheirSiteOnlyWhereTheyMetItsGateway` and `TestAGatewayOnTheBenchDoesNotHideItsDarkSite` in `internal/core/fleet`.
