# An outvoted admin could not vote for a lower quorum

- **Found by** simulator seed 4000156227, on `lands`.
- **How it showed.** A quorum approved a change that lowers the quorum, and so completes a waiting removal. An admin who had rejected the change was told to approve it again, and that never helped.
- **Cause.** Nobody votes for such a change without having been shown the device. An outvoted admin's `approve` showed the device, and did not record that it had.
- **Fix.** It records that.
- **Cost.** None.
- **Test.** `TestSeedsThatOnceStalled` in `internal/proof/sim`.
