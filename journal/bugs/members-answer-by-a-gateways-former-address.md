# Members answered by their gateway's former address

- **Found by** an independent tester (a model) of the clients.
- **How it showed.** A gateway that was no voucher came back with another LAN address. Members went on routing their answers to the former one for minutes, and a machine that took that address read them.
- **Cause.** `findGateways` believed the gateway's record before the address at which it had just answered. Nothing refreshes that record once beacons have mended the tunnel.
- **Fix.** `Whereabouts` ranks the evidence. An answered challenge on the LAN comes first. The record counts only while no beacon contradicts it. A beacon alone moves nothing, since anyone can send one, but has the member seek the gateway.
- **Cost.** One message on the LAN every 5 s while a gateway's beacon and its last proved address differ.
- **Test.** `TestAnswersFollowAGatewayToItsNewAddress` in `internal/device/host/guard`.
