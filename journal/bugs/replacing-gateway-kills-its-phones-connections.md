# Replacing a gateway killed its phones' connections

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** Servers aborted the phones' connections if the seal came over 100 ms after the order. This is very likely why a phone test stalled
once in 20 runs.

**Cause.** Between the order and the entry a phone has no gateway, and that counted as gone.

**Fix.** A phone is gone only once the log leaves it with no gateway. Its packets are refused from the order on, as before.

**Cost.** A stolen gateway's phones hold their slots until the entry.

**Test.** `TestAPhoneIsGoneOnlyOnceTheLogLeavesItWithNoGateway`.
