# Two waiting panels showed no conflict

- **Found by** an independent tester (a model) of changes.
- **How it showed.** Two `set panel` changes waited together with no `CONFLICT` line, and whichever landed last silently replaced the other.
- **Cause.** The panel was the one setting that left no precedent.
- **Fix.** From format 5 on it is merged like the others. The panel with more hubs holds.
- **Cost.** Format 4 still keeps the last.
- **Test.** `TestTwoWaitingPanelsConflictAndEndAlikeInEitherOrder`.
