# A replacement in a freeze printed an id that nobody could approve

- **Found by** an independent tester (a model) of freezes and reseats.
- **How it showed.** `add --replace` exited 0, and the others' `approve` found no such change.
- **Cause.** A change counted as published once its order was signed.
- **Fix.** That holds only for a plain removal. The command now fails, signs nothing, and advises `remove`.
- **Cost.** None.
- **Test.** `TestAReplacementThatNoEntryHoldsIsNotPublished` in `internal/core/signer`.
