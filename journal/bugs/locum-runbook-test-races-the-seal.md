# The test of the locum's runbook raced the seal

**Found by** a run of all the checks.

**How it showed.** `TestRunbookLocum` found no locum in the list of devices.

**Cause.** It read the list that is printed milliseconds after `approve` says "saved". An addition takes effect at its seal. The product was right.

**Fix.** It reads the list again once the locum has a tunnel.

**Cost.** None.

**Test.** The same test.
