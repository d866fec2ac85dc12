# A guessed range kept a device from its own gateway

**Found by** an independent tester (a model) of [the guard on the default ranges](spare-gateway-sends-its-subnets-traffic-to-the-internet.md), which caused it. It was never released.

**How it showed.** A device that knew no range never fetched the log, where only TCP got out and its gateway or proxy was in `10.52.0.0/14`.

**Cause.** The filter lets the answers of a dialled connection in from a routed subnet, but never from the mesh's ranges.

**Fix.** A device with no mesh address takes them from anywhere. Its programs still cannot open a connection there, and it forwards nothing there.

**Cost.** Under a strict `rp_filter`, which defeated the first try, such a device sets `src_valid_mark` on its uplinks, and that stays.

**Test.** `TestADeviceThatGuessesItsRangesStillDialsAGatewayWithinThem`.
