# Many waiting changes hide a theft from the page

- **Found by** an independent tester (a model) of the fixes to the pages.
- **How it showed.** With 280 small changes waiting, a theft's card had not come after 90 s. The fifth release took 1.3 s.
- **Cause.** [An earlier fix](cards-misstate-what-rules-do.md) previews each card against every other change, which applies them all for each card.
- **Fix.** A desk applies about 2,500 changes for one set of cards. Past 50 changes it checks the first that want an answer, and the next as those are answered.
- **Cost.** The other cards say that they are not checked, and "Approve all" leaves them out. With 280 waiting it covers eight at a time.
- **Test.** `TestALongQueueIsCheckedAFewCardsAtATime` in `internal/people/desk/wallet`. `TestKnownIssueEachPreviewAppliesEveryWaitingChange` shows the work that is left.
