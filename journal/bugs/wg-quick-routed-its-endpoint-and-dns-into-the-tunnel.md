# wg-quick routed its own endpoint, and its resolver, into the tunnel

- **Found by** an independent tester (a model) of clients and the data path.
- **How it showed.** On a Wi-Fi that is another subnet than its gateway's, a phone under `wg-quick` reached nothing without the uplink. With `--no-names` it lost a carrier's private resolver.
- **Cause.** The settings list the private blocks. The apps keep their own sockets out of the tunnel, and `wg-quick` only adds routes.
- **Fix.** The file from `--text` moves the blocks to a routing table of their own, which the tunnel's packets skip. So does DNS, if the file names no server. Taking those addresses off the list would have sent every port of theirs in the clear.
- **Cost.** The apps refuse such lines, so a file for them needs `--app`. `wg-quick` on other systems than Linux is as before.
- **Test.** `TestOnlyWgQuickIsToldToRouteTheEndpointAndDNSRoundTheBlocks` in `internal/device/tunnel/phone`.
