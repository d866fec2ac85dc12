# A thaw logged later changes ahead of a saved change of admins

- **Found by** the simulator, in one of 15,400 runs.
- **How it showed.** Several changes of admins were saved when the log froze. The thaw left the last of them to the next entry, and carried changes that were proposed after it.
- **Cause.** One entry may change the admins by only one safe step. The thaw left out the change that did not fit, and nothing else.
- **Fix.** The saved changes behind it wait with it, and so do those that no listed entry holds. A convict's retirement stays in the thaw.
- **What cannot wait.** A listed change that is not known to be saved stays in the thaw, and so does all that is ahead of it. It may be saved out of sight, and its approvals may not outlast the change of admins.
- **Cost.** The last release's tools refuse a thaw that leaves out an ordinary saved change. They draft their own, which this release signs.
- **Test.** `TestWhatWasSavedBehindARetirementThatAThawLeavesOutWaitsWithIt` in `internal/core/signer`, and seed 170003593 in `internal/proof/sim`.
