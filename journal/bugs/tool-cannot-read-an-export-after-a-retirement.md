# The tool could not read an honest voucher's export

- **Found by** the simulator, on fresh seeds that an independent tester (a model) ran.
- **How it showed.** In seed 7128126 a command failed with `missing-parent` after a thaw.
- **Cause.** The tool left out an entry whose voters had all retired, which is harmless. It then took the approvals of that entry's change for damage.
- **Fix.** What rests on such an entry is left out with it, as for an entry over its quota.
- **Test.** The seed, in `TestSeedsThatOnceStalled`.
