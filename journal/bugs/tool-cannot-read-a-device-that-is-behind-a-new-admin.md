# The tool could not read a device that was behind a new admin

**Found by** the simulator: seed 2060012780 at 611f0b3, on `honest-speech`.

**How it showed.** A device had not yet accepted a new admin, and held a queue of entries that this admin had signed. Loading its snapshot failed with `missing-parent`, so no command could sign there.

**Cause.** By reading: a snapshot leaves out a deciding vote until it is on the disk. The next entry then has no saved parent, and its voter no quota. `chain.Load` passed over that refusal, and failed on the entry behind it. On a full disk that would last.

**Fix.** It also passes over the entries that follow one which is over quota. `Load` only makes a reader's copy of a snapshot, and what a device accepts goes through `Add`, which is unchanged. So releases cannot disagree over it.

**Cost.** None.

**Test.** `TestASnapshotLoadsWithoutTheEntriesBehindOneThatIsOverQuota`.
