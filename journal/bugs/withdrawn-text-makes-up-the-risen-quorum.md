# A withdrawn text made up the risen quorum

**Found by** an independent tester (a model) of the fixes to the page, the audit and orders as text.

**How it showed.** A dark clinic had missed the quorum's rise to six. Six signatures and the sixth's withdrawal, imported together, cut a phone off.

**Cause.** [The count of signers in a text](separate-texts-still-bar-on-too-few-signatures.md) took no notice of withdrawals.

**Fix.** It leaves out whoever has withdrawn. That first missed a new admin, whose withdrawal the site cannot verify, as an independent tester (a model) of the last mends showed. Beside such a withdrawal, no signer counts whom the site does not know.

**Cost.** Where one new admin has withdrawn, another new admin does not count at that site either, until the order is complete.

**Test.** `TestTextsFromApartNeedTheRisenQuorumTogether`.
