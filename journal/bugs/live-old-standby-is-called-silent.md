# A live standby of the fifth release was called silent

- **Found by** an independent tester (a model) of the fixes to reports and records.
- **How it showed.** After one outage of its gateway, a site stayed "degraded: its standby is not answering".
- **Cause.** Any device that had once stood in was taken for a standby that speaks all the time.
- **Fix.** A voucher expects that only once it has heard a stand-in beside the gateway for six rounds.
- **Cost.** A standby that is dead within two minutes of a voucher's start is not missed by that voucher.
- **Test.** `TestAStandbyThatNeverSpokeIsNotCalledSilentAfterAnOutage` in `internal/core/fleet`.
