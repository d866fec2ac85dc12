# Nothing landed after an undoing met a cancellation

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** Each `approve --all` opened a round that only its own admin signed.
- **Cause.** The two have one nonce, and the planner kept only the later.
- **Fix.** It looks in each entry for its own marks. In a log with cancellations `reject --undo` rejects the change and proposes its cancellation. Approving that rejects the change too.
- **Cost.** The others must approve the printed id or reject the change: `approve --all` does not do it for them.
- **Test.** `admin_meant.txtar` in `internal/people/cli`.
