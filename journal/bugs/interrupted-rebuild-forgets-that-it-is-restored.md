# An interrupted rebuild forgot that it was one

**Found by** an independent tester (a model) of storage.

**How it showed.** A gateway was rebuilt from its identity, and the first `import` was killed. After the second, it served a removed laptop.

**Cause.** A missing database meant a loss, but the file was made before the mark was committed.

**Fix.** A database with no commit counts as lost. The mark is in the first commit.

**Cost.** None.

**Test.** `TestARebuildThatDiedBeforeItsFirstCommitCountsAsRestored` in `internal/device/daemon`.
