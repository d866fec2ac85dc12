# A saved change was lost if its holder returned over 1,024 entries behind

- **Found by** an independent tester (a model) of the core, against every promise.
- **How it showed.** A change was saved at a dark clinic, and its other signers rejected it unawares. The clinic returned 1,040 entries later. `pending` showed nothing anywhere, and the change never took effect.
- **Cause.** The daemons kept the entry, and the admins' tools dropped it. A snapshot's waiting entries were loaded before its old ones, so the entry could not yet be shown as saved, and an unsaved one is kept for only 1,024 entries.
- **Fix.** An empty ledger takes a checkpoint's old entries first. The tester's patch, one more hash in the snapshot, would have kept an entry whose parent was accepted, and not one that was queued behind it.
- **Cost.** None. A change that was lost so is offered again by `pending`, since the daemons still hold it.
- **Test.** `TestASnapshotKeepsSavedEntriesThatWerePassedByLongAgo` in `internal/core/chain`.
