# A spoiled header page lost a saved change

**Found by** an independent tester (a model) who tried the limits that the manual admitted.

**How it showed.** After one flipped bit in the newer header page of `state.db`, the daemon started with no word of damage, and a change that it had announced as saved was back at four signatures.

**Cause.** bbolt falls back to the older of its two header pages in silence, since a torn write looks the same.

**Fix.** Each commit's header page is copied over the other before it counts as synced, so either page holds all that was announced.

**Cost.** Three syncs for each commit, where there were two.

**Test.** `TestEachSpoiledPageIsNamedOrHarmless` and `TestAFullDiskAtEachWriteLosesNothingThatWasSynced`.

The first fix followed each commit with an empty one. That nearly doubled the writes, and the test that ends a voucher at each of them ran out of devices to remove. The first version of the check at the start refused a zeroed header page, and a new database had its bucket under one header only. The sweep found both.
