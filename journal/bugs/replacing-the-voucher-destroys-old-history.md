# Replacing the only voucher destroyed the oldest history

**Found by** an independent tester (a model) of disks and clocks.

**How it showed.** In a log of over 1,024 entries, `voucher add NEW --replace OLD` left no device with the first entries. `log verify` and `export --history` failed for ever.

**Cause.** A device pruned as soon as it was no voucher at the head, and its successor began to fetch only once it was one.

**Fix.** A device that has been a voucher keeps, and completes, the whole log for good. It cannot know that its successors hold the log, or ever will. A record in its database remembers the seat.

**Cost.** A former voucher's database goes on growing as a voucher's does.

**Test.** `TestAFormerVoucherKeepsTheHistoryForItsSuccessor`.

Reading the seat from the authority entries would have needed no record, but they list only the sealers.
