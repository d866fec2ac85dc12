# A hub that lost a side LAN was hidden

- **Found by** an independent tester (a model) of standby gateways.
- **How it showed.** The only hub, behind a port that is forwarded to the shared address, lost a LAN with no shared address. The standby kept the lead, and no other site reached the hub.
- **Cause.** Yielding to the member on more LANs outranked the hub's need of the lead.
- **Fix.** Such a hub does not yield for that.
- **Cost.** The side LAN is out of reach until its cable is back, as with no standby.
- **Test.** `TestAHubKeepsTheLeadWithoutALANThatHasNoSharedAddress` in `internal/device/gateway/pair`.
