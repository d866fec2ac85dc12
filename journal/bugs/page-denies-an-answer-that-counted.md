# The page said "was not counted" of a signature that had counted

**Found by** an independent tester (a model) of the approval page.

**How it showed.** Only the reply to an approval was lost, and the admin then signed in another browser.

**Cause.** No reply was taken for no delivery.

**Fix.** The page says "may not have arrived". It says "not counted" only if the desk holds another record at the same revision.

**Cost.** None.

**Test.** `TestAnotherBrowserTellsTheTruthOfAnUnsentAnswer` in `e2e`.
