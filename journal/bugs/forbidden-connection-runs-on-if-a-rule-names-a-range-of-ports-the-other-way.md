# A forbidden connection ran on under a range of ports the other way

**Found by** an independent tester (a model) of the fix for [who opened a connection](forbidden-connection-to-a-high-port-runs-on-after-restarts.md),
which caused it. It was never released.

**How it showed.** After restarts, a connection to 5432 outlived its rule, because the database might call ports 49152 to 65535.

**Cause.** Any port that a rule listed counted as a service's.

**Fix.** One in a wide range does not.

**Cost.** None.

**Test.** `TestARangeOfCallersPortsNamesNoService`.
