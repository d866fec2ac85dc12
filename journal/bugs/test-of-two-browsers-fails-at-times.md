# The test of two browsers failed at times

**Found by** a run of the page's tests on a loaded machine.

**How it showed.** `TestAnotherBrowserTellsTheTruthOfAnUnsentAnswer` did not see "Your last answer was not counted".

**Cause.** The test, by reading. It put the other browser's storage under a page that was still running, and then opened the page again. The old page could settle the answer first, and show the message just before it was closed.

**Fix.** It leaves the page before each exchange. Its assertions are the same.

**Cost.** None.
