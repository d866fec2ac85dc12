# A voucher that was back from a power cut missed nobody

- **Found by** an independent tester (a model) of the pages and alerts.
- **How it showed.** A storm took every site, and only the hub returned. It posted nothing, and showed the clinics as "not heard yet" past the end of their leases. A clinic with no voucher had no health at all.
- **Cause.** A voucher forgot at a restart whom it had heard. It took itself for the first of a new mesh, and a site with no voucher for one that had never spoken.
- **Fix.** It stores that it has heard most vouchers, and which sites a stand-in has spoken for. It misses them 100 s after a start.
- **Cost.** A new key in the database, written when either changes.
- **Test.** `TestAVoucherThatRebootsMissesThoseWhoStayOff` in `internal/core/fleet`.
