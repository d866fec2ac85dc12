# Crossed removals of two vouchers stopped the mesh

- **Found by** an independent tester (a model) of vouchers, freezes and thaws.
- **How it showed.** Of three vouchers, two admins each proposed removing one. `approve --all` signed the second once the first had landed, and every lease lapsed.
- **Cause.** A removal that left too few vouchers was taken to have been proposed with `--stolen`.
- **Fix.** That follows only if no authority entry has landed since the proposal, and the removal leaves too few by itself. Otherwise `approve --all` leaves it out and says why.
- **Cost.** A stolen voucher's removal that stops the seals must be approved by its id if it came by text, unless the log is frozen.
- **Test.** `TestApprovingAllLeavesOutARemovalThatHasComeToLeaveTooFewVouchers` in `internal/core/signer`.
