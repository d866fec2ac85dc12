# A hub with no uplink took the lead back

- **Found by** an independent tester (a model) of standby gateways.
- **How it showed.** A gateway that is a hub returned with its uplink's cable out, and took the lead from a working standby. Other sites lost the subnet.
- **Cause.** `needsLead` did not ask whether the hub reaches anyone.
- **Fix.** It waits while its partner reaches a voucher at another site and it does not. Its own silence is not enough, since a mesh's only hub may hear nobody until it leads.
- **Cost.** None.
- **Test.** `TestAHubTakesTheLeadBackOnlyWithItsUplink`.
