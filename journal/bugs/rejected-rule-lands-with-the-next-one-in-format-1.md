# In format 1 a rejected rule landed with the next one

**Found by** an independent tester (a model) of the operator's and admins' tools.

**How it showed.** An admin ran `rules add` twice and rejected the first. It landed with the second.

**Cause.** In format 1 each change holds the whole list, built on the admin's own waiting ones.

**Fix.** The refusal for [`rules set`](corrected-rules-file-leaves-a-withdrawn-rule-in-force.md) covers every change of rules in format 1.

**Cost.** In format 1 an admin has one change of rules waiting for each network.

**Test.** `TestALogInFormat1`.
