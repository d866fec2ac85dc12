# The lab's disk once stayed dead after a power loss

- **Found by** a run of CI on a busy machine.
- **How it showed.** In the scenario `fork`, a gateway could not read its identity after the power returned.
- **Cause.** While something still holds the file system that was shut down, mounting its image again returns that one. A second mount reproduces the error. The holder in that run was probably a mount namespace that was ending.
- **Fix.** The lab mounts again until the disk works.
- **Cost.** None to the product.
- **Test.** `TestADiskWorksAfterAPowerLossThoughItsOldMountLingers` in `internal/proof/lab/disk`.
