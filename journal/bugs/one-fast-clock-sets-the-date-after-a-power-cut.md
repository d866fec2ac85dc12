# One fast clock set the date after a power cut

- **Found by** an independent tester (a model) of the fix for [access that ends in a power cut](access-that-ends-in-a-power-cut-stays-open.md), which caused it.
- **How it showed.** Of four vouchers, two told no date and one was two days fast. A locum with a day left was shut out for good.
- **Cause.** With only one more dated clock than may lie, a voucher took the latest.
- **Fix.** Where liars could be half of the dated clocks, more clocks must agree within a minute than may lie.
- **Cost.** Until they do, devices that rebooted have no date.
- **Test.** `TestOneFastClockAmongTheFewThatAreSetEndsNoAccess` in `internal/core/lease`.
