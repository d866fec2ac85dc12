# A desk that booted with an old date let its certificate expire

**Found by** an independent tester (a model) of the outside services.

**How it showed.** The renewal came as late as the clock had been slow.

**Cause.** autocert times it once, by a monotonic timer.

**Fix.** The desk checks the date each second, and starts a new manager once a renewal is overdue.

**Cost.** The old manager cannot be stopped. It finds the new certificate in the cache.

**Test.** `TestARenewalThatIsOverdueIsTimedAgain` in `internal/people/desk`.
