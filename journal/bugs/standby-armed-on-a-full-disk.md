# A standby that was armed on a full disk carried nothing later

**Found by** an independent tester (a model) of admitted and suspected faults.

**How it showed.** The pair said that it was ready. After a power cut the standby had no proof.

**Cause.** It saved once.

**Fix.** It saves through the writer that retries, and is not ready while that fails.

**Cost.** None.

**Test.** `TestAStandbyIsReadyOnlyOnceItHasSavedItsProof` in `internal/device/gateway/pair`.
