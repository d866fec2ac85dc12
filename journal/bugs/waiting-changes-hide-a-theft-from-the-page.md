# Many waiting changes hide a theft from the page

- **Found by** an independent tester (a model) of the fixes to the pages.
- **How it showed.** With 280 small changes waiting, a theft's card had not come after 90 s. The fifth release took 1.3 s.
- **Cause.** [An earlier fix](cards-misstate-what-rules-do.md) previews each card against every other change, which applies them all for each card.
- **Fix.** A desk applies about 2,500 changes for one set of cards. Past 50 changes it checks the first that want an answer, and the next as those are answered.
- **Cost.** The other cards say that they are not checked, and "Approve all" leaves them out. With 280 waiting it covers eight at a time.
- **Test.** `TestALongQueueIsCheckedAFewCardsAtATime` in `internal/people/desk/wallet`. `TestKnownIssueEachPreviewAppliesEveryWaitingChange` shows the work that is left.
- **Found in the retest.** An independent tester (a model) of the fix saw no card in 60 s with 140 `route add` and 140 `route remove` waiting for pairs, in one run, and the same with the fifth release. A theft's replacement can also sort first and yet be unchecked, which this fix caused. Neither has a fix or a test of its own.
