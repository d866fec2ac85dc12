# `access --at` omitted a thief that only this voucher had cut off

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** A dark gateway held a removal alone for over a lease, while the thief connected elsewhere. Later it did not list the thief for that time.

**Cause.** The voucher's own bar counted as the latest start of the ban everywhere.

**Fix.** A ban has surely begun only once the log accepts it. Until then the device is `uncertain`.

**Cost.** A removal that waits long for its entry leaves the device `uncertain` for that long.

**Test.** `TestAnswersAgreeWithRealGatesOnRandomHistories` in `internal/core/access`, which now also asks gates that hold only the log.
