# `access --at` had no answer for any time after a gap

- **Found by** an independent tester (a model).
- **How it showed.** If no device held some entries, every later time was refused, for good.
- **Cause.** Entries can be replayed only forwards, and no roster from after the gap was stored.
- **Fix.** A voucher whose gap has not shrunk for a minute stores a checkpoint. `access --at` replays from that, for times at least a lease after it. The checkpoint is deleted if the gap is filled.
- **Cost.** One more copy of the membership on such a voucher's disk. `export --history` still needs every entry.
- **Test.** `TestAHistoryThatResumesAfterAGapAnswersAsTheWholeOneDoes` in `internal/core/access`, and `TestAVoucherGivesTheEntriesThatItKeptBeforeAGap` in `internal/device/daemon`.
