# A new phone's row went by its gateway's old row

- **Found by** an independent tester (a model) of inventories and helpdesks.
- **How it showed.** An inventory was run again with a new phone, after the gateway had moved to another clinic. The phone joined the old clinic. If the gateway had been swapped under its name, the file could not be run.
- **Cause.** A phone's gateway was looked up among all the file's rows before the log, even among rows that were skipped.
- **Fix.** A row counts only if this run adds it, and then with the networks that it inherits. Otherwise the gateway is whichever member carries that device's phones now.
- **Cost.** None.
- **Test.** `admin_gateways.txtar` in `internal/people/cli`.
