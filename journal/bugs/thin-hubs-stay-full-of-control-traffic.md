# Thin hubs stayed full of control traffic, and a removal was late

**Found by** the network simulator, at seed 707443. All four hubs of 29 sites were thinned to 256 kbit/s, and two removals followed. One gateway lacked the second after 30 s.

**Cause.** The orders and their entries filled the uplinks, and checks were lost. The sites then took the hubs for silent, and made 1,300 TCP dials and 100 links in 22 s. With the vouchers' polls and the changed records,
that kept every uplink full both ways until the fault ended. Each rate is fixed, but their sum is more than such a hub has, and a router gives an order no priority.

The seed missed a shorter bound before [borders asked M hubs](lying-hubs-keep-a-laptop-from-a-cut-off-hub.md), with 87 links and as full an uplink.

**Fix.** [A hub learns a budget of bytes, and its callers keep to it](../thin-hubs.md).

**Test.** `TestRemovalsCrossHubsWhoseUplinksAreThin`.
