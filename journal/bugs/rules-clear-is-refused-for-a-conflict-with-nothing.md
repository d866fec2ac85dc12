# `rules clear` was refused for a conflict with nothing

**Found by** an independent tester (a model) of the operator's and admins' tools.

**How it showed.** With `any -> any any` and a `network:*` rule, `rules clear` said that it cancelled a change that waited. Nothing waited.

**Cause.** The edit revokes the rule for every network. That overlaps the network's own rule, which it did not list, so applying it noted a conflict.

**Fix.** The tool lists such rules too. How an entry is applied is unchanged.

**Cost.** None.

**Test.** `admin_revoking.txtar` in the commands' scripts.
