# An undoing printed an id that nobody could approve

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** With a change queued behind, `reject --undo` exited 0 and published nothing.
- **Cause.** An undoing cannot queue, and did not open a term.
- **Fix.** It opens one. In a log with cancellations `reject --undo` rejects the change and proposes its cancellation. Approving that rejects the change too.
- **Cost.** The others must approve the printed id or reject the change: `approve --all` does not do it for them.
- **Test.** `TestAnUndoingIsPublishedThoughAChangeIsQueuedBehind` in `internal/core/signer`. Also `admin_meant.txtar` in `internal/people/cli`.
