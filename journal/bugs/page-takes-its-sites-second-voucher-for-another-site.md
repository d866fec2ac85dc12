# The page takes its site's second voucher for another site

- **Found by** an independent tester (a model) of the fixes to the page.
- **How it showed.** Just after her site's uplink failed, an admin took back a suspension. The page said that the phone worked again.
- **Cause.** Where all vouchers share its network, the desk knows which are on its LAN only if it has links to them.
- **Fix.** None yet. It should go by the path of each answer.
- **Cost.** None.
- **Test.** `TestKnownIssueADeskTakesItsSitesSecondVoucherForAnotherSite` in `internal/people/desk`.
