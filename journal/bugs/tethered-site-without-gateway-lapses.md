# A site on a tether lapsed without its gateway

**Found by** an independent tester (a model) of orders and routes under faults. Entries arrived through a tethered laptop, yet up to 9 of 16 devices lapsed.

**Cause.** A device asked only its gateway and the lowest keys for its lease, and none of those had a hub.

**Fix.** After its gateway it asks the neighbours that [say that a hub answers them](tethered-site-cannot-be-called.md). No lease then grew older than 4 s. It costs nothing while the borders are the lowest keys.

**Test.** `TestASiteRenewsThroughItsOnlyBorder`.
