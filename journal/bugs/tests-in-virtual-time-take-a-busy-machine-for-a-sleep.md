# Two tests failed now and then, and cost a whole run of CI

**Found by** CI.

**How it showed.** `TestAStreamThatCarriesLittleHasNoSecondConnection` failed once under the race detector, and then passed 5,700 times alone. `advice_while_waiting.txtar` failed in the same run.

**Cause.** The first ran in virtual time, but its devices read the system's clock. That counts as sleep whatever real time Go's clock has missed, so on a busy machine a device woke and dialled again. Stopping the test for a second every few milliseconds showed it in 4 runs of 4 that ended.
The script waited for a lease and needed a link, which comes a fifth of a second later. It failed in 79 runs of 120 on a quick machine, and had only ever run on a busy one.

**Fix.** Tests in virtual time use `clocktest.Clock`. The script waits for the link.

**Cost.** None.

**Test.** Those two, repeated in the same ways.
