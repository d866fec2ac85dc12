# A corrected rules file left a withdrawn rule in force

**Found by** an independent tester (a model) of the operator's and admins' tools.

**How it showed.** `rules set` with a typing mistake, `rules set` with the corrected file, and `reject` of the first left the network with neither file's rules.

**Cause.** The second change was the difference from the rules as the first would leave them, and nothing tied it to the first.

**Fix.** `rules set` and `rules clear` are refused while another change to that network's rules that the admin has approved is undecided.

**Cost.** The admin rejects the first change before proposing the second.

**Test.** `admin_revoking.txtar` in the commands' scripts.

**Tried and dropped.** Signing the difference from both the saved and the expected rules. With three changes waiting, some rejections still give neither.
