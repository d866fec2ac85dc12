# The page said "nothing was signed" just after a removal

**Found by** an independent tester (a model) of the pages, in Chromium.

**How it shows.** An admin tapped Approve, and the same spot half a second later.

**Cause.** The message for a tap on a card that has just changed spoke of signing in general.

**Fix.** It says that this tap was ignored, and that earlier answers stand. A card that has yet to show its answer takes no second one.

**Cost.** None.

**Test.** `TestASecondTapAndABadLinkMisleadNobody` in `e2e/desks`.
