# A restored admin key still passed for the original in three ways

**Found by** an independent tester (a model) of [the fix for restored keys](restored-admin-key-signs-twice.md). Each ended in a double signature and a freeze.

| how it showed | cause | fix |
|---|---|---|
| `recover` in one log let the key vote in another | one stamp stood for every log | the record names the logs in which it has been recovered, and is a copy in all others. So is one that `recover` began afresh |
| the vote was on a lost laptop, whose removal ended the wait for it | removed devices were not asked, and not counted | they count as silent for ever, so it takes `recover`, which says so |
| a backup by `cp -al` was moved back | a hard link keeps the time of birth | a stamp is given a byte before it is deleted, and only an empty one counts |

A narrower rule for the second, of devices removed since the record was written, was dropped: the log keeps no position for a removal, and signing orders moves a copy's own position on.

**Cost.** In a mesh that has removed any device, a copied key or desk always needs `recover`, as it did in one of over 256.

**Tests.** `TestARecordIsRecoveredInOneLogAtATime` and `TestARecordKnowsThatItIsACopyUntilItIsRecovered` in `internal/people/adminkey`, and the end of `admin_restored.txtar`.
