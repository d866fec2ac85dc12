# The page waits for a replaced device's receipt

- **Found by** an independent tester (a model) of the desk, the alerts and the audit.
- **How it showed.** After `add --replace` of a dead device, the desk's card for an earlier theft stayed at "4 of 5", naming the device that was gone, while `receipts` said 5 of 5.
- **Cause.** The checker of receipts, which the console and a waiting `receipts` use too, read the log again only when the number of members changed.
- **Fix.** The daemon's answer names the entry that it counted by, and the checker reads the log again when that changes.
- **Ruled out.** Comparing names misses a replacement that keeps its name. Asking for the status at each poll can wait on the disk.
- **Cost.** One export and check of the log for each new entry while receipts are watched. `receipts --json` has one more field, `head`.
- **Test.** `TestReceiptsAreCountedAgainAfterAReplacement` in `internal/people/cli`.
