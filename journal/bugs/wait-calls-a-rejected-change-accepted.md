# `--wait` called a rejected change accepted

**Found by** an independent tester (a model) of the log.

**How it shows.** A quorum rejected an addition, and added the device to another network. The first command gave `accepted` and 0.

**Cause.** A change counted as done if applying it altered nothing, which is also true of one that can no longer be applied.

**Fix.** It must also apply with no problem, or the log must hold another change with the same actions.

**Cost.** The command asks for the actions of the entries since it began.

**Test.** `TestAChangeIsAcceptedOnlyIfTheLogDidAllThatItAsked` in `internal/people/outcome`.
