# `access --at` omitted a laptop whose release the voucher had missed

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** A voucher was off when a suspension ended. It did not list the laptop, which had connected.

**Cause.** The voucher's own times for a suspension counted as exact. It may be the first to hear of the start, and the last to hear of the end.

**Fix.** A suspended device is `uncertain`, with the reason.

**Cost.** `access` no longer shows that a suspension kept a device out. The target's `visits` does.

**Test.** `TestAnswersAgreeWithRealGatesOnRandomHistories` in `internal/core/access`, which now also asks gates that know of no suspension.
