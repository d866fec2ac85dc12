# A restored key voted unasked, and froze the log

**Found by** independent testers (models) of storage and of the log.

**How it showed.** An admin's vote was on a stick, or at a computer that is no member. The key was restored, and the tool voted again in that slot.

**Cause.** The tool cleared a copied vote record by itself once every member had answered.

**Fix.** Only `qmesh recover` clears a person's record. An agent still asks the members.

**Cost.** One more command after a key is copied.

**Test.** `admin_restored.txtar` in `internal/people/cli`.
