# In format 1, `pending` advised a command that landed nothing

- **Found by** an independent tester (a model) of every promise.
- **How it showed.** After a quorum rejected a change that may have been saved, `pending` said "Next: qmesh approve --all".
- **Cause.** Format 1 has no cancellations, so only an undoing gets past such a change. The advice did not look at changes that no longer wait.
- **Fix.** What is held up by one says so, and advises `reject --undo`, until an undoing waits.
- **Cost.** None.
- **Test.** `TestInFormat1ARejectedChangeThatMayBeSavedIsToBeUndone` in `internal/core/signer`.
