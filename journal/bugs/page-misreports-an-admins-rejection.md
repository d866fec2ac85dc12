# The page misreported an admin's rejection

- **Found by** an independent tester (a model) of the approval page and the console.
- **How it showed.** Once another admin joined a removal that she had rejected, her card said "It was proposed again". With her rejection unsent, "Sign again" looked like a retry and discarded it. Notes on late take-backs filled the screen above a theft. A reason that she typed for a waiting removal was dropped in silence, and removing another admin's desk gave no warning.
- **Cause.** Any later signature counted as a new proposal. The card's approving button stood for going back, whatever its label. Every note on the log was a warning.
- **Fix.** A rejection stands while a signature that it answered does. The button is "Do not send it". Notes that bear on nothing that waits are folded under the cards, for the IT lead. The card tells of the reason and the desk.
- **Cost.** None.
- **Test.** `queue_test.go` in `internal/people/desk/wallet`, and `TestNoButtonThatLooksLikeARetryDiscardsARejection` in `e2e/desks`. `TestThePageFindsAnOwnerAndSaysWhatARemovalLeavesOut` and `TestACardWarnsOfRemovingAnotherAdminsDesk` cover the two new sentences.
