# Packets of middling size stall on a path that has narrowed

**Found by** an independent tester (a model) of tunnels under live flows.

**How it showed.** An uplink began to drop packets over 576 bytes. A message of 2,000 bytes got through in 2 s, and one of 800 in 55 s.

**Cause.** One packet has a path checked only if it is over 1,024 bytes. Smaller ones must number eight.

**Fix.** One of a tunnel's packets over 520 bytes has the path checked, at most every 2 s. Control messages do not, so idle links cost no more.

**Test.** `TestOneMiddlingPacketFindsANarrowedPath`.
