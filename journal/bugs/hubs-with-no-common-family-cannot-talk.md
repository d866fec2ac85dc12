# Hubs with no address family in common could not talk

**Found by** a field test, in which `status` said that a healthy gateway was not answering.

**Cause.** One hub always wrote straight to another, and a relay was chosen without regard to family.

**Fix.** Such messages go by a hub that has both families. [The figures](../spare-ways.md#one-hub-and-two-families).

**Test.** `TestHubsWithNoFamilyInCommonTalkThroughOneThatHasBoth`.
