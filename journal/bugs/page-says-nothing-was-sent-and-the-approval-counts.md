# The page said that nothing was sent, and the approval counted

**Found by** an independent tester (a model) of the operator's tools, under a real systemd.

**How it showed.** With one inode left, the vault took the record and its stamp failed. The change landed on that vote seconds later.

**Cause.** Every failure of the write was reported as if the vault were unchanged, and each look at the page delivers the votes that the vault holds.

**Fix.** A failure after the write, or a write that hangs, says that the answer may still count.

**Cost.** None.

**Test.** `TestAnAnswerThatMayBeInTheVaultIsNotCalledUnsent` in `internal/people/desk`.
