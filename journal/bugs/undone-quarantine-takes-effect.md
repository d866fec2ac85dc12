# An undone quarantine took effect

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** `reject --undo` of `set quarantine` logged it and undid nothing. The same went for a range, and for the order of a device's networks, its expiry and a closed subnet.
- **Cause.** An undoing is an opposite change, written case by case, and cases were missing.
- **Fix.** In a log with cancellations `reject --undo` rejects the change and proposes its cancellation. Approving that rejects the change too. A cancellation needs no cases. In format 1, a range cannot be undone.
- **Cost.** The others must approve the printed id or reject the change: `approve --all` does not do it for them.
- **Test.** `TestNothingIsUndoneThatWouldStay` in `internal/core/signer`. Also `admin_meant.txtar` in `internal/people/cli`.
- **Also tried.** Making `--undo` only a rejection. Nothing was then logged until the next change, and a reseat lost its way past an unwanted entry.
