# A slow webhook was posted to for ever

**Found by** an independent tester (a model) of the alerts.

**How it showed.** A server that answered after 11 s got one event again and again, and no other.

**Cause.** Each post had 10 s.

**Fix.** A post has twice as long as the last one took, up to 3 minutes.

**Cost.** After a long hang, a retry can wait that long.

**Test.** `TestASlowHookIsWaitedFor` in `internal/device/notify`.
