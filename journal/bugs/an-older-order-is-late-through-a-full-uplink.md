# An older order is late through a hub whose uplink is full (open)

**Found by** the network simulator, at seed 615831, with 140 sites. Two partitions left a gateway one hub, whose uplink had been thinned to 256 kbit/s. After 31 s the gateway had three orders of four.

**Cause.** Many of that hub's datagrams were lost or seconds late, and no link to it was made. A check draws only the newest order, which the gateway got six times. An older one takes two more datagrams in a row, and those failed each time.
What filled the uplink was not traced. At another hub it was seals and records, which [pass their budgets](../keeping-to-budgets.md).

**Considered, and not built.** Offering older orders as well adds bytes to a full uplink. Offering them in the newest one's place delays the usual repair, and would only shorten the odds. The load is what must be mended.

**Test.** `TestKnownIssueAnOlderOrderIsLateThroughAHubThatLosesMostPackets`. The seed takes another course since [a later fix](one-loss-costs-a-cut-off-hub-a-whole-pass.md), and no longer shows it.
