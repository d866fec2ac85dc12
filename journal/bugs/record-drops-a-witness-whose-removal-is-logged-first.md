# A record dropped a witness whose removal was logged first

- **Found by** an independent tester (a model) of the fixes to reports and records.
- **How it showed.** The swap of a PC waited while a thief copied 5 MB from it and was removed. Once both changes landed, the record could not be updated, and a new one left out the visit and said that the PC was never asked.
- **Cause.** The record kept a removed device only if the log removed it later. A removal takes effect before it is logged, so the log does not give that order.
- **Fix.** A device that has signed a receipt or a journal about the removal stays in the record.
- **Cost.** None. Version 6 of the record is unreleased.
- **Test.** `TestARecordKeepsAWitnessWhoseRemovalIsLoggedFirst` in `internal/device/incident`.
