# The guards stayed in userspace mode after a disk was once full

- **Found by** an independent tester (a model) of clients and the data path.
- **How it showed.** A later switch to `--userspace` never lifted the guards.
- **Cause.** The spare fence that a full disk left was never cleared, and a lifted fence has no position to beat it.
- **Fix.** Each fence that is saved clears the spare.
- **Cost.** One more read at each save.
- **Test.** `TestAFenceThatIsSavedEndsTheOneThatAFullDiskLeft` in `internal/device/host/fence`.
