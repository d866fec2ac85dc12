# Approving an undoing revived the change

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** An admin approved the undoing of a grant. Both were passed over, and `approve --all` then landed the grant.
- **Cause.** A vote for a change and its undoing counted as backing the change.
- **Fix.** It does not, as for a cancellation. In a log with cancellations `reject --undo` rejects the change and proposes its cancellation. Approving that rejects the change too.
- **Cost.** The others must approve the printed id or reject the change: `approve --all` does not do it for them.
- **Test.** `TestApprovingAnUndoingDoesNotBackItsChange` in `internal/core/signer`.
