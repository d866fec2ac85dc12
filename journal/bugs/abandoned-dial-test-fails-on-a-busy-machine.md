# The test of an abandoned dial failed on a busy machine

**Found by** a run of all the checks.

**How it showed.** `TestADialThatWasGivenUpCostsNoHandshake` got EOF in place of the refusal.

**Cause.** Its dialler gave up after 200 ms, which on a busy machine was before it had sent its hello. The product was right.

**Fix.** The dialler sends its hello and then gives up, with no timer.

**Cost.** None.

**Test.** The same test.
