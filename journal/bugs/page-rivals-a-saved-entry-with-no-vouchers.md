# The page voted for the rival of a saved entry with no vouchers there

- **Found by** an independent tester (a model) of the approval page, by reading.
- **How it showed.** In a frozen log, a page voted for a thaw that rivalled a saved entry, though no voucher answered. It did so by itself, or along with a tap on any other card. With both entries saved, no reseat can follow.
- **Cause.** The browser's session had no `CheckVouchers`. The desk only withheld the button of the thaw's own card.
- **Fix.** The page and the commands share `signer.QuorumAnswers`. When a vote needs it, the page discards what it has signed, has its desk call the vouchers, and signs again with their answers.
- **Cost.** Such a tap signs twice, and waits up to 3 s for a silent voucher. A removal's order in the same tap waits with it, and then goes whatever the answer.
- **Test.** `TestAPageRivalsASavedEntryOnlyWhileTheVouchersAnswer` in `internal/people/desk/wallet`.
