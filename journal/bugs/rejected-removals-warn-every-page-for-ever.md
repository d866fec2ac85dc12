# Rejected removals put lasting warnings on every page

- **Found by** an independent tester (a model) of the clients and pages.
- **How it showed.** Each rejected removal that kept a signature put a warning above any theft, on every admin's phone. It said to run `qmesh reject`.
- **Cause.** The page showed the command line's note as it was.
- **Fix.** Those notes are folded under the cards. An admin whose own approval still counts gets one warning, which says how to take it back on the page.
- **Cost.** None.
- **Test.** `TestARejectedRemovalWarnsOnlyTheAdminsWhoStillSignIt` in `internal/people/desk/wallet`.
