# A gateway carries anyone into its subnet

- **Found by** a tester (a model) of clients and connectors.
- **How it showed.** A removed laptop on the gateway's uplink LAN added one route, and reached every port of a scanner on another LAN. So did a machine with no key, from one routed LAN to another, while `why` said that it could not.
- **Cause.** The manual has a gateway turn forwarding on. The guards checked by which link a packet for a served host left, and not by which it came.
- **Fix.** What comes to a served host from another link must be a reply, a guest's, for a port that the owner forwards, for the mesh's own ports, or allowed by a rule between two routed machines. The guards hold those rules, on a standby too, and while it is astray.
- **What a second tester (a model) broke in the first version.** It let in only UDP 41820, so a hub in a routed subnet lost its TCP callers: now each hub and voucher there has its own ports open. It wrote three filter rules for each port range, and 300 rules of 10 ports outgrew one transaction, which left no guards at all: now a rule takes four at most. It knew a reply only by the kernel's tracking, which a takeover loses: now any TCP segment but the first passes from an unrouted LAN. And it reset a timed rule's connection during a restart.
- **Not chosen.** Sending those packets through the gate would have kept the rules in one place. But a clinic's router would then part its own LANs whenever the daemon stopped or lapsed.
- **Cost.** A clinic that relied on that forwarding needs a route and a rule. A timed rule between two routed machines starts and ends up to a second late. A tester showed that a hung daemon kept it open, so the kernel also ends it, 3 s late, by the machine's clock. An idle connection is reset only when it next speaks, and the journal of visits does not see these flows. On Windows the filters for forwarding know neither ports nor replies, so only the tunnel is carried into a subnet. Such a gateway can no longer be its subnet's router, which it never was while its daemon was stopped, and it carries no rule between two of its own LANs.
- **Later gaps** have [their own fixes](six-ways-past-a-gateways-seal.md).
- **Test.** `TestAGatewayCarriesNobodyIntoItsSubnetWithoutARule` in `e2e/guards`, and `TestTheFiltersKeepTheGuardsPromises` in `host/winfw`, which judges a model of Windows's filters.
