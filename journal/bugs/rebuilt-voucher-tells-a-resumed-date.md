# A rebuilt voucher told a resumed date

- **Found by** an independent tester (a model) of leases and dates.
- **How it showed.** After a power cut, one of three vouchers with no clock battery had its database rebuilt. An expired locum got in.
- **Cause.** Only a device with a lease record asked whether its clock might have resumed, and the mark of a restore deletes that record.
- **Fix.** A restored device asks too.
- **Cost.** Such a voucher tells no date until its clock is set, or agrees with clocks that were.
- **Test.** `TestARestoredVoucherDoubtsAClockThatMayHaveResumed` in `internal/core/lease`.
