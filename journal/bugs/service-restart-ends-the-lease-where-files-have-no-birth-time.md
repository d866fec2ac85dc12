# Restarting the service ended the lease where files have no time of birth

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** On such a file system each start of the packaged service was taken for a restore.

**Cause.** The unit ran `chown -R`, which changes the time by which the stamp is known there.

**Fix.** It changes only the files that have another owner.

**Cost.** None.

**Test.** `TestTheUnitLeavesItsOwnFilesAlone`.
