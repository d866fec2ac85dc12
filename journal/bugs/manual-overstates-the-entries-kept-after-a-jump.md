# The manual overstated the entries that a device keeps after a jump

- **Found by** a model that was reading the code.
- **How it showed.** The manual said that a device which is no voucher keeps the newest 1,024 entries. After a checkpoint it holds only those from there on.
- **Cause.** The sentence. The same page says that only vouchers fetch old entries, and the design is that a returning device replays none.
  A device does fetch those that tell whether a waiting change has landed, which `TestOnlyHolderReturns` shows.
- **Fix.** The manual now says so. The code is unchanged, and there is no cost.
- **Test.** `TestAJumpFetchesNoOldEntryThatNothingWaitsOn` in `internal/core/chain` pins the behaviour.
