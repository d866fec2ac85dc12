# The advised `receipts` command failed after a replacement

**Found by** an independent tester (a model) of the manual.

**How it shows.** The successor kept the name, which was ambiguous once the change was logged.

**Cause.** The advice judged the name by the membership from before the change.

**Fix.** It gives the key if the name is ambiguous before or after.

**Cost.** None.

**Test.** `advice_while_waiting.txtar`.
