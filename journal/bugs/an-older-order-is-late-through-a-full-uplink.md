# An older order was late through a hub whose uplink was full

**Found by** the network simulator, at seed 615831, with 140 sites. Two partitions left a gateway one hub, whose uplink had been thinned to 256 kbit/s. After 31 s the gateway had three orders of four.

**Cause.** Many of that hub's datagrams were lost or seconds late, and no link to it was made. A check drew only the newest order, which the gateway got six times. An older one took two more datagrams in a row, and those failed each time.
What filled the uplink was not traced. At another hub it was seals and records, which [pass their budgets](../keeping-to-budgets.md).

**Fix.** [One half of a check draws every missing order](../thin-hubs.md), ahead of its answer, and a hub repeats them.

**Tests.** `TestEveryOrderComesThroughAHubThatLosesMostPackets`, and the others in the overlay's `repair_test.go`.
