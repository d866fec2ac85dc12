# The runbook for a stolen admin laptop lowered a chosen quorum

**Found by** an independent tester (a model) of the operator's and admins' tools.

**How it showed.** Its `set quorum default`, meant only to seat the successor, took a chosen quorum of seven down to five.

**Cause.** The runbook was written for a mesh with the default quorum.

**Fix.** It has the admins state the quorum that they have.

**Cost.** The quorum is then a chosen one, until `set quorum default`.

**Test.** `TestRunbookStolenAdminLaptop` runs the new steps. No test shows the old text's fault.
