# One command saved a thaw and barred the voucher that had to seal it

- **Found by** an independent tester (a model) of the round's late fixes.
- **How it showed.** In a freeze, with a saved entry unsealed, a pardon and the removal of one of two vouchers waited. The fifth `approve --all` completed both. Nothing could be sealed, and no reseat was signed.
- **Cause.** [The check that the vouchers answer](pardon-before-a-reseat-stops-the-log-for-good.md) went by the device's ledger, which lacked the order that the command had just completed.
- **Fix.** It goes by the ledger that is being signed on. Where too few vouchers are left unbarred it refuses without asking, so also with no daemon.
- **Not done.** Counting a voucher as silent while its removal only waits. One admin could then hold up a thaw. An order that is completed between the thaw's last vote and its seal is the race that is still open.
- **Cost.** None.
- **Test.** `admin_thaw_stolen.txtar` in the commands' scripts.
