# A member with more LANs and no uplink took the lead

- **Found by** an independent tester (a model) of standby gateways.
- **How it showed.** A working standby yielded to a gateway whose uplink was out, and other sites lost the subnet.
- **Cause.** A member yielded to one on more LANs, whatever that one could reach.
- **Fix.** It does not yield for that while it reaches a hub and the partner reaches none.
- **Cost.** None.
- **Test.** `TestALeaderDoesNotYieldToAPartnerWithMoreLANsAndNoUplink` in `internal/device/gateway/pair`.
