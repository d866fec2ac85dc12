# Approving a report on a gateway stopped the mesh

- **Found by** an independent tester (a model) of a theft from its report to the audit.
- **How it showed.** With one of three vouchers down, five admins approved a report on another. It was removed with no `--stolen`, and leases lapsed.
- **Cause.** Only `remove` and `add --replace` asked which vouchers answer. A report, the page, and approving the id of a removal that had been given up all start a removal too.
- **Fix.** `Session.FirstAgainst` says whom to ask before the first signature on a removal that does not wait yet. Every command asks through `checkRemoval`, and the desk asks before a card offers its button.
- **Cost.** The page cannot start the removal of a voucher that the others cannot do without. That takes one `remove --stolen`, after which the page can join it. Whoever joins a removal still asks nobody.
- **Test.** `TestTheFirstSignatureAgainstAVoucherAsksTheOthers` in `internal/core/signer`, `TestThePageRemovesAGatewayOnlyIfTheOthersAnswer` in `internal/people/desk`, and `TestLockoutsAreRefusedAndFiveReplaceFour` in `e2e`.
