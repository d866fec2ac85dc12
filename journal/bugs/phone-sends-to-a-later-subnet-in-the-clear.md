# A phone sent to a later subnet, and to its gateway's address, in the clear

- **Found by** an independent tester (a model) of phones.
- **How it showed.** On another Wi-Fi, a stranger got the phone's datagrams.
- **Cause.** The settings listed only the subnets of the day, less the gateway's LAN address.
- **Fix.** They also list the three private blocks, less the addresses without which the phone cannot connect.
- **Cost.** An Android phone reaches private addresses only through the mesh. Phones need new settings to gain this.
- **Test.** `TestACodeCoversLaterSubnetsAndItsGatewaysOwnAddress` in `internal/device/gateway/phone`.
- **What is left.** By the tester's reading of Apple's documents, an iPhone prefers its Wi-Fi's own subnet to a route that is as wide, so the guide says to use names. [Narrower routes](iphone-prefers-a-wifi-with-the-same-numbers.md) should win. `wg-quick` preferred it to a wider block, and now has [a file of its own](wg-quick-routes-its-endpoint-and-dns-into-the-tunnel.md). Neither app has been run.
- **Weighed for the iPhone, and not built.** A gateway could refuse new phones' packets to plain addresses, so that no app is ever set to one. But on the clinic's own Wi-Fi the iPhone reaches those addresses without its gateway, so the app would be set to one all the same, and leak at home. Android phones, which do not leak, would lose them too, since a gateway cannot tell the two apart.
- **A later public subnet** has [its own fix](phone-leaks-to-a-later-public-subnet.md).
