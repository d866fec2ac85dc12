# A gateway with no route passed mesh packets to the router

- **Found by** an independent tester (a model) of gateways, and another of the whole mesh under load.
- **How it showed.** A new or emptied gateway forwarded a scanner's packets to the router unencrypted, or redirected the scanner there for 5 minutes.
- **Cause.** The guards let be whatever left by the link that it came by. The kernel sends a redirect before any chain refuses the packet. And a device with no `fence` file raised no guards at boot.
- **Fix.** A fenced packet stays on its link only if its next hop is its destination, or a proved LAN's own inner router. Redirects to fenced senders are dropped. A device with no fence boots with the one that its daemon would begin with. This replaces the list of subnets that a device used to serve.
- **Cost.** A userspace daemon now writes a `fence` file, to say that it wants no guards. Until it first has, the watch guards it.
- **Test.** `TestAGatewayWithOnePortPassesNothingToTheRouterBeforeItHasItsRoute` in `e2e/guards`.
- **Failed attempts.** Listing the routers leaked one packet in that test, since a new route works before the guards hear of it. Matching the address inside a redirect made a saved ruleset impossible to load.
