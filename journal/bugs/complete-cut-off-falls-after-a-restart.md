# A complete cut-off fell back after a restart

**Found by** an independent tester (a model) of the pages, in Chromium.

**How it shows.** The page showed 14 of 14. A clinic went dark and the desk's daemon restarted. The page then showed 10 of 14, and told the admin to phone that clinic. The console also named healthy clinics as silent for its first 2 s.

**Cause.** The asking device kept the receipts that it had verified only in memory. And only the desk, not the daemon, knew that counting takes a moment.

**Fix.** The daemon stores what it has verified, apart from a voucher's own receipts. In one store, two inquiries among 9,800 devices would push out receipts of which the voucher has the only copy. The daemon also says while it is still counting, and both pages go by that.

**Test.** `TestFinishedRemovalsStayCompleteAndOutOfTheWay` in `e2e/desks`, and `TestThePageRaisesNoFalseAlarmAndSaysWhereToLook` in `internal/people/console`.
