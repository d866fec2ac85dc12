# Two laptops at home hid a dark clinic

- **Found by** an independent tester (a model) of the pages and alerts.
- **How it showed.** A doctor had two of a clinic's devices on her Wi-Fi. The clinic lost its uplink and lapsed. No `site-dark` was posted, and it showed as degraded, with a fresh lease.
- **Cause.** Any two devices of a network that shared a LAN with no gateway stood in for their site.
- **Fix.** A device stands in only on a LAN where it has seen its site's gateway, most of the site's computers, or five of them. It forgets that when it leaves the LAN, sleeps or restarts.
- **Cost.** A site with no working gateway shows as dark if the few computers that are on have all restarted. A household with most of a tiny site's computers can still hide it.
- **Test.** `TestTwoLaptopsSpeakForTheirSiteOnlyWhileTheyAreThere` in `internal/core/fleet`.
