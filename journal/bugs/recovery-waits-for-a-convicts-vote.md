# `recover` waited for a convict's vote

- **Found by** an independent tester (a model) of backups and restores, in a random run.
- **How it showed.** At a restored voucher with a frozen log, `recover` refused for good, and the thaw needed that key.
- **Cause.** It waits for the other admins to save what is in doubt, if they are a quorum. It counted the convict among them.
- **Fix.** It counts no convict. The recovered key's votes still bear their mark.
- **Last fix.** With three admins it still waited for the convict. `recover` now waits for nobody, since every answer bears the mark, and the voucher waits for no convict.
- **Test.** `TestNoConvictIsAwaitedBeforeTheDevicesAreAsked` in `replica`, and the script `key_restored_with_voucher` in `cli`.
