# A spoiled header page let a suspended device back in

**Found by** an independent tester (a model) who tried the limits that the manual admitted.

**How it showed.** After one flipped bit in the newer header page, a device forgot a suspension, kept its lease, and served the suspended phone.

**Cause.** The same as for [a saved change](damaged-header-page-loses-a-saved-change.md). And a suspension did not replace the stamp.

**Fix.** Both header pages hold each commit, and [a suspension replaces the stamp](restore-in-place-forgets-a-suspension-unnoticed.md).

**Cost.** None beyond those.

**Test.** `TestEachSpoiledPageIsNamedOrHarmless` and `TestADatabaseThatLacksSomethingIsNoticed`.
