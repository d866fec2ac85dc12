# The page takes its site's second voucher for another site

- **Found by** an independent tester (a model) of the fixes to the pages.
- **How it showed.** Just after the uplink of a site with two vouchers failed, a take-back ended in a green "works again". The phone stayed suspended at its own site.
- **Cause.** The desk counted as its own only the vouchers that it had links to, and any other voucher's answer as word from another site.
- **Fix.** It leaves out every voucher that its daemon hears on the LAN, in whatever network. The sentence also says that a clinic which is cut off has yet to hear, since that may be any other.
- **Cost.** `status --json` has `nearby_vouchers`. A voucher on another LAN of the same building counts as another site, as it does everywhere else.
- **Test.** `TestADeskDoesNotTakeItsSitesSecondVoucherForAnotherSite`.
