# Rules past 4 MiB stopped every join and catch-up

**Found by** an independent tester (a model) of size and load.

**How it showed.** Seven networks got 1,000 rules of 64 ports. No device could join or catch up, and the gateway sent the same answer for ever.

**Cause.** All rules are one part of the roster, an answer holds at least one whole part, and a link drops a message of over 4 MiB.

**Fix.** The tools refuse to grow a part past 3 MiB. Races, replaced rules and earlier releases can still do it, so an answer of up to 15 MiB now goes in slices, and past that `status` says why nobody catches up.

**Cost.** All rules together hold 3 MiB. The slice is a new kind of message, which an earlier release refuses, where it dropped the link before.

**Test.** `TestARosterPastItsLimitsIsReadBackAndServed`.
