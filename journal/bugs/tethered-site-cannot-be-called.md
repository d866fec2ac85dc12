# A site on a tether could not be called

**Found by** an independent tester (a model) of orders and routes under faults. With the uplink down, a site's devices opened tunnels through a tethered laptop, and nobody could open one to them.

**Cause.** A border went on claiming to be one with no hub, so the three in each record were never displaced.

**Fix.** A border claims only while a hub answers it. A record still keeps its list through an outage, and gives one up only after another has been on offer for 5 s, since they return one by one.

**Cost.** A record for each device when a tether takes over, and another when the uplink returns.

**Test.** `TestASiteIsCalledThroughTheOneBorderThatHasAHub`.
