# A change that was saved out of sight was still lost after 70 entries

- **Found by** an independent tester (a model) of the fixes to the admins' commands, and the log simulator.
- **How it showed.** With 70 entries between the cancellation and the heal, the saved change vanished.
- **Cause.** An entry whose parent is not held counts as saved only once the old history has arrived. That same history showed its change as logged, and the entry was dropped first.
- **Fix.** An entry with a quorum is kept for its cancelled changes, whether or not it is known to be saved yet.
- **Cost.** None.
- **Test.** `TestAChangeThatWasSavedOutOfSightLongAgoIsOwed` in `internal/core/signer`.
