# `reject --wait` said done, and the change landed

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** An admin rejected her own grant at a dark laptop, and got `done`. A second admin approved it elsewhere, and it was logged.

**Cause.** `dropped` meant only that the local queue lacked the change.

**Fix.** The stage is `unconfirmed` until a quorum of vouchers holds this device's withdrawals, and has handed over its own signatures. A second tester found the same in the dismissal of a report, which now waits until a quorum says that the report is not open.

**Cost.** One round trip. Admins at a site that is cut off can still complete the change, since a saved change is never lost.

**Test.** `TestARejectionIsDoneOnlyOnTheWordOfOthers` in `internal/people/outcome`, and `scripting_unconfirmed.txtar`.
