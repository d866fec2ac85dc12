# A withdrawn text made up the risen quorum

**Found by** an independent tester (a model) of the fixes to the page, the audit and orders as text.

**How it showed.** A dark clinic had missed the quorum's rise to six. Six signatures and the sixth's withdrawal, imported together, cut a phone off.

**Cause.** [The count of signers in a text](separate-texts-still-bar-on-too-few-signatures.md) took no notice of withdrawals.

**Fix.** It leaves out whoever has withdrawn. That misses a new admin, whose withdrawal the site cannot verify, as an independent tester (a model) of the last mends showed. That case is a known issue, which the third release does not have. A trial made its script hold, but has had neither a tester nor the full checks, and is not in the code: `ReadText` keeps the withdrawals that it cannot verify, and beside one of them `signers` counts no signer whom the site does not know.

**Cost.** None.

**Test.** `TestTextsFromApartNeedTheRisenQuorumTogether`.
