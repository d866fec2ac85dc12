# "Approve all" signed a removal that was never on screen

**Found by** an independent tester (a model) of the approval page.

**How it showed.** Two other admins signed a removal while the page was scrolled to "Approve all". A tap on the same spot cut a laptop off for good.

**Cause.** Removals counted as routine, and nothing recorded which cards had been shown. The button only rested for 600 ms.

**Fix.** Nothing that removes a device is routine. The button covers a card only once its title and its own button have been on the screen, and says how many it leaves out.

**Cost.** Each removal takes a tap of its own.

**Test.** `TestApprovingAllSignsOnlyWhatWasOnTheScreen` in `e2e`.
