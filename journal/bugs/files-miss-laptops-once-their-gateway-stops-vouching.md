# Carried files missed half a clinic once its gateway had ceased to vouch

- **Found by** an independent tester (a model) of leases and carried files.
- **How it showed.** A reseat left out a dark clinic's gateway. Its files said that 17 devices were served, and 8 of them lapsed.
- **Cause.** A file holds the nonces of the devices that ask its exporter. The laptops asked only vouchers and the lowest keys on the LAN, so the gateway exported stale ones.
- **Fix.** A device that fails to renew also asks the neighbour that brought its last lease.
- **Cost.** One more request on the LAN in each failing round. A laptop that restarts meanwhile learns whom to ask only from the next file.
- **Test.** `TestADarkSiteGoesOnAskingAGatewayThatNoLongerVouches` in `internal/core/lease`.
