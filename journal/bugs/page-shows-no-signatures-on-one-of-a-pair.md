# The page said "No admin has approved it yet" one signature short of a removal

**Found by** an independent tester (a model) of the approval page.

**How it showed.** Two admins had signed `remove A B`. The card for A alone showed none, and "It is a false alarm" left the admin's own signature counting.

**Cause.** A card without a change of its own never read the ledger, and its rejection only dismissed the report.

**Fix.** It takes its count from `account.Now`, and rejects through `FalseAlarm`, as the commands do. A card of several devices names any that have more signatures than it counts.

**Cost.** None.

**Test.** `TestACardCountsWhatTheMeshHolds` in `e2e`. It also checks that a withdrawn removal stays away after a retirement, which the signer fixes.
