# A command before the start hid a restore from the record

**Found by** a design review (by a model), and shown on daemons by an independent tester (a model) of storage.

**How it showed.** After a restore and one `qmesh status`, the signed record showed neither the thief's visit nor a gap.

**Cause.** The journal of visits was told by the stamp, which any command renews, and not by the durable mark.

**Fix.** It reads the mark, and no command deletes that. A spell on the fourth release that carries no TCP still leaves no gap.

**Cost.** None.

**Test.** `TestACommandDoesNotHideARestoreFromTheJournalOfVisits` in `internal/device/daemon`.
