# An undoing with a change queued behind it stopped the log

- **Found by** an independent tester (a model) of the fixes to pardons, thaws and undoing.
- **How it showed.** Five admins signed behind a cancellation, and then approved that. Their votes on it were refused as withdrawn, and nothing landed again.
- **Cause.** An earlier fix made approving a cancellation a rejection too. A rejection covers every slot up to its admin's highest, and so a vote cast afterwards further up the queue.
- **Fix.** The tool casts no vote that its own rejection has already taken back, and so opens a new term.
- **Cost.** What was queued behind must be signed again.
- **Test.** `TestAChangeQueuedBehindACancellationLands` in `internal/core/signer`.
