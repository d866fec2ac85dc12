# A backup of the history was called refused, and taken all the same

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Importing a kept `export --history` at a rebuilt voucher restored the history, yet exited 1 and asked for a newer export.

**Cause.** As for [the order](import-fails-and-yet-cuts-a-device-off.md). Old entries were also not counted as taken.

**Fix.** The same rule, and old entries count.

**Cost.** None.

**Test.** `TestAFileWithAnOlderLogIsTakenForWhatElseItHolds`.
