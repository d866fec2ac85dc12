# A stalled page said nothing

**Found by** an independent tester (a model) of the approval page.

**How it showed.** A hung POST, or a reply that stopped half way, left the page as it was for a minute or for good. A tap on a resting card did nothing.

**Cause.** The timer ended with a reply's headers, and trouble was shown only once a request had failed.

**Fix.** The timer runs between any two parts of a reply. After 4 s the page says that it is waiting. An unsent answer shows on its card, and a tap on a resting card gets a reply.

**Cost.** None.

**Test.** `TestATapThatIsUnsentSaysSoAndCanBeCalledBack`, `TestThePageSaysWhatBecameOfATakeBack` and `TestApprovingAllSignsOnlyWhatWasOnTheScreen` in `e2e`.
