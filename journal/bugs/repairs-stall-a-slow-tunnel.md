# A burst of repairs stopped a slow tunnel for up to half a minute

**Found by** a test of real daemons that failed now and then.

**How it showed.** `TestKernelOrderOvertakesDownloadsOnAThinTCPFallback` failed in about one run of ten, and did so at 7342cc2d too. Eight downloads began over 256 kbit/s. After 75 kB the tunnel carried nothing, not even a new connection, while the link lay idle.

**Cause.** The first packets overflowed the queue, and the receiver asked for 88 of them again. Repairs go ahead of the shaper's queue, which then makes up for them at the learnt rate. That debt had no bound, though the link had dropped most of those bytes.
I first blamed the inner connections' timeouts, and tried a test that opens more of them. It failed as often, which showed that the tunnel itself had stopped. The test is unchanged.

**Fix.** The queue makes up for at most a second.

**Cost.** After such a burst the modem's queue may empty later.

**Test.** `TestABurstOfRepairsHoldsTheQueueBackOnlyBriefly` in `device/tunnel/shaper`. The first test then passed 70 runs of 70.
