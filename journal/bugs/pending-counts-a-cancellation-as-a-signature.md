# `pending` counted an old tool's cancellation as a signature

- **Found by** an independent tester (a model) of upgrades.
- **How it showed.** Four admins signed a grant, and two rejected it with the fourth release. `pending` named those two as its only signers.
- **Cause.** That tool rejects by an entry that holds the change and cancels it. Any entry that held a change was taken to back it.
- **Fix.** Such an entry is left out of the change's count.
- **Cost.** None.
- **Test.** `TestWhoCancelsAChangeIsNotItsSigner` in `internal/core/signer`.
