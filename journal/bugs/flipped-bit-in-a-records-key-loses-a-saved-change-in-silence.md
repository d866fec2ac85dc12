# A flipped bit in a record's key lost a saved change in silence

**Found by** an independent tester (a model) of the operator's tools, in the round that fixed it.

**How it showed.** The daemon started with no word of damage, and without its saved change or its suspension. Other flips made the log look empty, or asked for a newer release.

**Cause.** A checksum was tested only on a record that was found, and nothing counted the records.

**Fix.** The same as for [a damaged entry](damaged-old-entry-starts-and-refuses-orders.md): each open verifies every record, their sum and the pages.

**Cost.** None beyond that.

**Test.** `TestEachSpoiledPageIsNamedOrHarmless`.
