# `pending` omitted a change that could not be saved

**Found by** the developer of the store.

**How it showed.** With a quorum of one and a full disk it said that no change is waiting.

**Cause.** The ledger that tools get leaves out the votes that are not on disk, and an entry with none.

**Fix.** `status --json` and `pending --json` list such changes as `unsaved`, and `pending` says so.

**Cost.** `pending` asks for the status too.

**Test.** `TestPendingNamesAChangeThatAFullDiskCouldNotSave` in `e2e`.
