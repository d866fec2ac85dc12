# `receipts` hid a dark clinic when one laptop was away

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** One laptop of a dark clinic was online elsewhere, and `receipts` left the clinic out of its silent sites, so nobody would have texted it the order.

**Cause.** Any receipt from a home network counted for the whole site.

**Fix.** A site is silent until its vouchers have signed, or, with none, until every member has.

**Cost.** A site whose gateway is down is listed even if all its other devices have signed.

**Test.** `TestASiteIsSilentUntilADeviceThatStaysThereHasSigned`. An end-to-end test required that a site with a dead gateway is not listed, and now requires that it is.

**Tried and dropped.** Listing a site while any member has not signed. Some laptop is off at almost every clinic, so the dark one would be lost among 140. Those laptops are still listed by name.
