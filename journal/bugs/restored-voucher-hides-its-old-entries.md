# A restored voucher hid the history that it had kept

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** The only voucher was restored to entry 7, and caught up by a checkpoint. Nobody held entries 8 to 46. No command gave entries 0 to 7 again, and `access --at` failed for every date.

**Cause.** The daemon read only from the floor, above which every entry is held.

**Fix.** `log` gives each run of entries that is held, and names the gaps. `access --at` answers for times before the last entry of the first run, and otherwise names the gap.

**Cost.** None. Times after the gap were [mended later](access-has-no-answer-after-a-gap.md), and `export --history` still needs every entry.

**Test.** `TestAVoucherGivesTheEntriesThatItKeptBeforeAGap` in `internal/device/daemon`, and `TestAHistoryWithAGapAnswersOnlyForTimesBeforeIt` in `internal/core/access`.
