# `recover` waited for a convict's vote

- **Found by** an independent tester (a model) of backups and restores, in a random run.
- **How it showed.** At a restored voucher with a frozen log, `recover` refused for good, and the thaw needed that key.
- **Cause.** It waits for the other admins to save what is in doubt, if they are a quorum. It counted the convict among them.
- **Fix.** It counts no convict. The recovered key's votes still bear their mark.
- **Test.** `TestARecoveryAwaitsNoQuorumThatNeedsAConvict` in `replica`.
- **Still open.** An independent tester (a model) of the last fixes showed that with three admins, `recover` still waits for the convict. Five admins pass. No fix was tried. `e2e/known/testdata/recovery/recovery-waits-for-a-convict.py` shows it.
