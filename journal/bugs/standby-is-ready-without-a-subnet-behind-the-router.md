# A standby was called ready though it had no way to a routed VLAN

- **Found by** an independent tester (a model) of standby gateways.
- **How it showed.** The VLAN lay behind the router, and only the gateway had been told its link. A takeover lost it, even after the gateway returned.
- **Cause.** The members compared only the LANs that they were attached to.
- **Fix.** They also count the subnets that they reach through a router. The one with more leads, and neither says ready.
- **Cost.** None.
- **Test.** `TestAStandbyWithNoWayToASubnetBehindTheRouterIsNotReady` in `internal/device/gateway/pair`.
