# "Leases end by" moves at each restart

- **Found by** an independent tester (a model) of the two pages.
- **How it showed.** After the vouchers restarted, the console and `qmesh receipts` gave an unheard clinic a whole new lease. Each later change moved it again.
- **Cause.** The bound counts from when a quorum of vouchers held the order. They knew that only in memory.
- **Fix.** A voucher stores each bar's time, by a count of the time that it knows to have passed. The time of day would be simpler, but a clock that came back a day fast would then say that live leases had ended.
- **Cost.** One small record for each removal on a voucher, and one write in four minutes for a lease after it. A reboot, unlike a restart, still makes that voucher's word later by the time that it was off and up to a few minutes, which errs on the safe side.
- **Test.** `TestARestartDoesNotMoveTheEndOfLeases`.
