# Taking an approval back closed a report without a word

**Found by** an independent tester (a model) of the approval page.

**How it showed.** The only signer took an approval back. The card vanished, and the report was dismissed for everyone.

**Cause.** Only a card could tell what came of a tap.

**Fix.** The card says beforehand that saying no closes the report. If the card goes, a message says what was done, and whether the device works again.

**Cost.** None.

**Test.** `TestThePageSaysWhatBecameOfATakeBack` and `TestACardCountsWhatTheMeshHolds` in `e2e`.
