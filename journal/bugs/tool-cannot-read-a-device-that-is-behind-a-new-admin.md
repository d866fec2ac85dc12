# The tool cannot read a device that is behind a new admin

**Found by** the simulator: seed 2060012780 at 611f0b3, on `honest-speech`.

**How it showed.** A device had not yet accepted a new admin, and held a queue of entries that this admin had signed. Loading its snapshot failed with `missing-parent`, so no command could sign there.

**Cause.** Partly by reading: a snapshot leaves out a deciding vote until it is on the disk. The next entry then has no saved parent, and its voter no quota. `chain.Load` passes over that refusal, and fails on the entry behind it. On a full disk that would last.

**Still open.** A trial made the seed pass, and is not in the code: `Load` also passes over `ErrMissing` when it comes with `ErrQuota`.

**Test.** `known_test.go` in `internal/core/chain`, which is expected to fail.
