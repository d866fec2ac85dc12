# A reseat's second round says that an approval does not count

- **Found by** an independent tester (a model) of the pages, alerts and audit.
- **How it showed.** Once a quorum had approved a reseat, their cards said "Your approval does not count at present".
- **Cause.** The card had no words for a change that is signed twice.
- **Fix.** It says that the reseat needs that signature once more.
- **Cost.** None.
- **Test.** `TestAReseatsSecondRoundAsksForAnotherSignature`.
