# Five ran remove, and the thief stayed after a withdrawn typo

- **Found by** an independent tester (a model) of the fixes to the admins' commands.
- **How it showed.** Two admins signed a removal, and rejected an unrelated tag. With three more signatures the device was not cut off.
- **Cause.** A vote's signature on its order names the withdrawals of everything in the entry. One admin's took the place of its plain signature, and said that the other's was withdrawn.
- **Fix.** With such a vote the tool also signs the order by itself, naming only withdrawals of those keys. Devices keep that one.
- **Cost.** One more signature, in that case.
- **Test.** `TestWithdrawingAnotherChangeCostsARemovalNoSignature` in `internal/core/signer`.
