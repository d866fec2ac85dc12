# Withdrawn signatures removed a device after the switch

- **Found by** an independent tester (a model) of upgrades.
- **How it showed.** Five of ten signed and withdrew while a laptop was off. The quorum fell to five and the log switched to format 4. The laptop caught up by checkpoint, and made a certificate.
- **Cause.** Signatures of format 3 count as naming the admins of the switch, and the log drops its list of withdrawn ones there.
- **Fix.** A ledger that passes the switch drops the signatures that were too few and would now be enough. It no longer counts the votes on an old entry towards a smaller quorum.
- **Cost.** If such signatures are still meant and no peer holds them, they return with their admins' next approvals.
- **Test.** `TestTheSwitchCompletesNoRemovalAtADeviceThatMissedItsWithdrawal` in `internal/core/signer`.

The first attempt dropped only the orders. The test still failed, because the laptop counted the same signatures again from the old entry's votes.
