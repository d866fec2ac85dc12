# A hub that replaced a paired one stayed hidden behind its partner

- **Found by** an independent tester (a model) of standby gateways.
- **How it showed.** The router forwarded the hub's port to the shared address. Its replacement never led, so no other site reached it, while both machines said ready. With the other hub down, a site served a removed laptop for the 45 s that were watched.
- **Cause.** Only a pair's gateway took the lead back for its forwarded port, so that two hubs would not take turns. A replacement gets the voucher's seat and the standby's role.
- **Fix.** Either member takes the lead for its port. Each tells the other whether it has one, and the standby defers only if both do.
- **Second fix.** A new tester found that such a standby then took the lead from a gateway on more LANs. It now defers to that too.
- **Cost.** One more takeover after such a replacement.
- **Test.** `TestAStandbyThatIsTheHubTakesTheLeadUnlessItsGatewayIsOneToo` in `internal/device/gateway/pair`.
