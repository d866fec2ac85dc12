# Lying hubs kept a laptop from the only way to a cut-off hub

**Found by** the network simulator, at seed 511114. Two sites were cut off, and then one laptop of another could reach one of them. It never tried, and they lacked the order for as long as the fault lasted.

**Cause.** A laptop looks for the hubs that most of its borders name, and a border names those that its own hub does. A border has one hub. So M−1 liars could silence most of the borders, and at M = 2 one liar could.

**Fix.** A border whose hub leaves out one that another border names links to M hubs, for as long as they differ. One of those is honest. A device that is no border no longer repeats the names to its sources.

**Cost.** Up to M more links for each border of a site where one lies, or where hubs disagree on who is silent.

**Tests.** `TestLyingHubsDoNotKeepALaptopFromAHubThatOnlyItCanReach`, and the seed in `TestSeedsThatMissedTheirCutOff`.

**Wrong turns.** Going by any one border would let a stolen one set the whole site looking. Checking the further hubs without a link broke the bound on what false hints may cost.
The first version took a gateway's names, and the laptops' echoes of old ones, for a second witness, and made 13 links when a site returned.

**What is left.** A border ignores the difference for 24 s after its own hub last named that one, or every hub's return would cost links at every site. Liars that named it for 0.2 s in each 16, to use that, set the laptop looking in time. [Other rhythms did not](lying-hubs-hide-a-hub-by-naming-it-now-and-then.md).
