# The page missed that its desk was cut off

- **Found by** an independent tester (a model) of the pages and alerts.
- **How it showed.** One network spanned three sites. Just after her site's uplink failed, an admin took back a suspension, and the page said that the phone worked again.
- **Cause.** The desk told sites apart by their networks, so it took its own gateway's answer for another site's.
- **Fix.** Where all vouchers share its network, it asks those that are off its LAN.
- **Cost.** At a single site, a second voucher that is down, and is no standby, makes the page warn.
- **Test.** `TestADeskIsCutOffThoughEverySiteSharesItsNetwork` in `internal/people/desk`.
