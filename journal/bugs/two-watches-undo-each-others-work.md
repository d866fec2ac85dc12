# Two watches undid each other's work

**Found by** an independent tester (a model) of the host's guards, by reading.

**How it showed.** With two of `qmesh guard --watch`, each took the other's repair for damage, and made the lasting table again.

**Cause.** A watch stood down only for a daemon.

**Fix.** It also stands down for another watch's table. Of two that begin at once, the one whose table sorts first goes on.

**Cost.** The second takes up to 5 s to notice the first one's end. Before Linux 5.13 tables have no owners, and it cannot tell.

**Test.** `TestASecondWatchWaitsForTheFirstToEnd`.
