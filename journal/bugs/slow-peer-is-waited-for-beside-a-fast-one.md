# A slow peer was waited for beside a fast one

**Found by** an independent tester (a model) of the fixes for disks and restores.

**How it showed.** A device stayed behind for as long as one peer's large answer dripped, though it had a link to a fast one. Removals came first all the same.

**Cause.** [An earlier fix](catch-up-over-a-thin-uplink-stalls-for-minutes.md), never released, could not tell a thin uplink from a slow sender. Its direct pulls carry no large object, and none reaches a device that is joining.

**Fix.** After 12 s, and then at doubling gaps, a small pull also goes over another link. If its answer comes three times as fast, the slow one is no longer waited for.

**Cost.** A thin uplink carries a few more small answers, or a copy of the head if that is large.

**Test.** `TestASlowPeerIsLeftForAFastOne`.
