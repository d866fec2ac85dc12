# A waiting device dropped its saved ranges with one lost file

**Found by** a developer (a model), while restoring a check that a rewritten test had lost. It was never released.

**How it showed.** With `ranges` missing or damaged, a device that had yet to be added guarded only the default ranges, though its `fence` still held the chosen one.

**Cause.** The saved fence stood only if the file could not be read at all.

**Fix.** It stands whenever the file names no range.

**Cost.** None.

**Test.** `TestAFencesSavedPoolsOutlastTheInvitationsFile`.
