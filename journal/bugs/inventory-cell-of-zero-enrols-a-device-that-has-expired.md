# A cell of 0 enrolled a device that had expired

**Found by** an independent tester (a model) of the operator's and admins' tools.

**How it showed.** `0` under `expires`, which a spreadsheet saves for a formula on an empty cell, was taken for now.

**Cause.** Go's durations allow a 0 with no unit.

**Fix.** It is refused, like any other number with no unit.

**Cost.** None.

**Test.** `admin_revoking.txtar` in the commands' scripts.
