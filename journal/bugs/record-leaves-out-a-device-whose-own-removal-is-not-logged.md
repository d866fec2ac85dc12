# A record left out a device whose own removal was not logged

- **Found by** an independent tester (a model) of the clients and connectors.
- **How it showed.** The one device that a thief had reached was cut off too, behind an edit that waited. The record named it nowhere, and read as complete.
- **Cause.** A barred member owes no receipt, and the list of those removed since came from the log alone.
- **Fix.** That list takes in the barred members.
- **Cost.** Such a record has version 4, which earlier releases cannot verify.
- **Test.** `TestARecordListsADeviceWhoseOwnRemovalIsNotLogged` in `internal/device/incident`.
