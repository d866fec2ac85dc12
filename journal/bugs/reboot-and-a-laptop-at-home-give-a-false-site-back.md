# A voucher's reboot and a laptop at home gave a false `site-back`

- **Found by** an independent tester (a model) of the pages and alerts.
- **How it showed.** A clinic with no voucher was dark. The hub was off for two minutes, and then posted `site-back` and dropped the clinic's health.
- **Cause.** The hub discarded its old memory whole, so it took the site for one that nobody speaks for. Any one device ends such a site's alarm.
- **Fix.** A voucher remembers at any age that a stand-in spoke for a silent site, and waits for one.
- **Cost.** None.
- **Test.** `TestALaptopAtHomeDoesNotEndTheAlarmOfAVoucherThatWasOff` in `internal/core/fleet`.
