# `log` denied a voucher's retirement

- **Found by** an independent tester (a model) of the admins' commands.
- **How it showed.** A retirement that left fewer vouchers than M took effect, and was noted as not done.
- **Cause.** One note covered the vouchers and M.
- **Fix.** From format 5 on the note names only M. Earlier entries hold their notes, which cannot change.
- **Test.** `TestARetirementThatLeavesFewerVouchersThanMIsNotCalledUndone`.
