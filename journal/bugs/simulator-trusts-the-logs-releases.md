# The simulator trusted the log's releases

- **Found by** an independent tester (a model) of recent fixes, by reading.
- **How it showed.** The `quarantine` check would have passed a retirement that freed a thief, or that logged no release at all.
- **Cause.** It asked the product's roster which signatures were released.
- **Fix.** The oracle works out the rejected signatures itself, from the orders and words at the desk where each retirement is proposed.
- **Cost.** None.
- **Test.** The weakened rules `a-retirement-logs-its-releases` and `a-retirement-releases-only-what-a-quorum-rejected`, which the check now catches.
