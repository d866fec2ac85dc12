# A second checkpoint deleted a voucher's history

- **Found by** an independent tester (a model) of disks, by reading.
- **How it showed.** In a unit test. A voucher that lacked some old entries fell behind again, and took a checkpoint. It deleted every entry above its gap, though it may have had the only copy.
- **Cause.** The ledger counts two runs of entries, and deleted what would have been a third.
- **Fix.** A voucher keeps those, serves them, and counts them again once it has fetched the newer ones.
- **Cost.** None.
- **Test.** `TestAVoucherWithAGapLosesNoEntryToASecondJump` in `chain`.
