# A follower died at a voucher that had been cut off

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** As the uplink returned, `log --follow` failed and said to follow the log at a voucher. It was at one.

**Cause.** A voucher fetches the entries before a checkpoint a moment after it.

**Fix.** At a voucher the follower waits two minutes for a missing entry.

**Cost.** A lasting gap there fails the feed two minutes later.

**Test.** `TestAFollowerWaitsOnlyForAVoucherToFetchItsHistory` in `internal/people/cli`.
