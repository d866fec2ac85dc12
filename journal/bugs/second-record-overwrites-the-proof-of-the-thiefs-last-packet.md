# A second record overwrote the proof of the thief's last packet

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `receipts --report`, run again after one device had lost its database, replaced the record with one that lacked the last packet and had a later cut-off.

**Cause.** `Supersedes` compared the devices' names and counted the reports, and did not look at what they said.

**Fix.** It compares each receipt's times, and each report with its dismissal.

**Cost.** The poorer record must be given another name.

**Test.** `TestARecordThatProvesLessReplacesNoOther`.
