# Removing the shared subnet while the standby led stopped the others

**Found by** an independent tester (a model) of gateways and phones.

**How it showed.** The gateway dropped its other subnet's packets until it restarted.

**Cause.** The idle seat left the gate's leader as it was.

**Fix.** An idle seat resets all that it has published.

**Cost.** None.

**Test.** `TestAGatewayThatSharesNoAddressCarriesItsOwnSubnets` in `internal/device/gateway/pair`.
