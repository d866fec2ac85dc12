# A reseat by recovered keys forked the log

- **Found by** an independent tester (a model) of the fixes to restores.
- **How it showed.** Two of five keys and the voucher were restored. `status` advised a reseat, which those two and two who knew nothing confirmed. The voucher sealed it, and served the thief.
- **Cause.** A reseat skipped the voucher's doubts, since its voters account for what it passes over. A recovered key cannot.
- **Fix.** It skips them only if its voters with sound records include one of every quorum. New vouchers that were not restored have no such check.
- **Second fix.** A new tester forked it again: two recovered keys agreed, and sound ones confirmed. Every recovered key is now taken to be among those who agreed.
- **Last fix.** The check moved to the admins who confirm, so it covers new vouchers too. Each marked voter counts as a liar.
- **Cost.** Such a reseat waits for the other admins, or for `--vouchers-destroyed` and its roll call.
- **Test.** `TestRecoveredKeysDenyNothingInAReseatWithoutARollCall` in `signer`.
