# A route that ends at the last address turned tunnels off

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** `route add gw 255.255.255.0/24` turned off every member's tunnel.

**Cause.** A set's interval ends at the next address, and there is none.

**Fix.** The broadcast address is in no set and never fenced.

**Cost.** None.

**Test.** `TestARouteThatEndsAtTheLastAddressDoesNoHarm`.
