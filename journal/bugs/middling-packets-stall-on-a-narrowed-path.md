# Packets of middling size stall on a path that has narrowed

**Found by** an independent tester (a model) of tunnels under live flows. It is still open, and no fix has been tried.

**How it showed.** An uplink began to drop packets over 576 bytes. A message of 2,000 bytes got through in 2 s, and one of 800 in 55 s.

**Cause.** One packet has a path checked only if it is over 1,024 bytes. Smaller ones must number eight. Checking after any would add probes to idle links, whose cost has not been measured.

**Test.** `TestKnownBugAFewMiddlingPacketsDoNotFindANarrowedPath`.
