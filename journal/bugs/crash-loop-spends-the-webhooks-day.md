# A crash loop could spend a webhook server's day

**Found by** a review (by a model) of what the manual admitted.

**How it showed.** Each start began a new budget, and posted all that waited again.

**Cause.** The budget was only in memory.

**Fix.** What is left is stored with each post.

**Cost.** A restart no longer refills a spent budget, so a new theft can then wait 15 minutes for each URL on the server.

**Test.** `TestACrashLoopStaysWithinTheBudget` in `internal/device/notify`.
