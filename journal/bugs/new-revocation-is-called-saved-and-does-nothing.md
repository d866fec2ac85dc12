# A new revocation was called saved, and did nothing

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** While a cancelled change awaited its seal, proposing the same again answered `saved`. The access stayed.
- **Cause.** A proposal was taken for any item that does the same, even one that was cancelled, reversed or abandoned.
- **Fix.** Such an item is spent, and a new change is made. `pending` shows the saved one as cancelled, and `approve` refuses it.
- **Cost.** Proposing an abandoned change again gives a new id.
- **Test.** `TestANewProposalIsNotTakenForACancelledOne`, `TestANewProposalIsNotTakenForOneThatIsReversed` in `internal/core/signer`.
