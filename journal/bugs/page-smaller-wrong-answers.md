# Smaller wrong answers on the approval page

**Found by** an independent tester (a model) of the approval page.

**How it showed.** A new proposal arrived saying "You rejected it". Removing the desk's own device gave no warning, and then a count of 0. A count that fell short named nobody. A typed reason was dropped, kept for the next device, or refused only after unlocking. A seating told of an approval that was never given.

**Cause.** Each was a case that the cards did not tell apart.

**Fix.** Each has its own words now, and the reason is checked on the card.

**Cost.** None.

**Test.** `TestThePageSaysWhatBecameOfATakeBack` in `e2e` covers the new proposal, the warning and the reason. The count's words and the seating have no test.
