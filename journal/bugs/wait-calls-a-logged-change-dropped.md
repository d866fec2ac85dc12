# `--wait` called a logged change dropped

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** A laptop caught up by a checkpoint while its command waited. The command said that the change was not in the log, and it was.

**Cause.** An entry that the device had skipped counted as one that did not hold the change.

**Fix.** With a gap in the entries, the stage and the state are `unknown`, and the exit code is 4. The device first gets 5 s to fetch them.

**Cost.** A new exit code.

**Test.** `TestAGapInTheLogIsNotAnAbsence` in `internal/people/outcome`.
