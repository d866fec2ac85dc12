# A member of a pair carried the subnet on another LAN

- **Found by** an independent tester (a model) of the standby gateway.
- **How it showed.** A standby that had been shipped to another clinic with the same numbers delivered 146 records to that clinic's scanner once its gateway was removed. It also proved that LAN to a visiting laptop. A repaired gateway that was switched on elsewhere took the lead at the standby's next restart.
- **Cause.** Only a standby had to prove its LAN, only while it had a partner, and only for the shared address.
- **Fix.** Each member saves whether it is on the pair's LAN. Until it is, it takes no address, its gate closes its subnets, and it gives no proofs. A retest showed that a moved member gave one in the moment after its start, which the laptop kept. So it now gives none on its saved verdict alone while its partner may lead.
- **Cost.** A standby that is promoted before any proof needs `qmesh failover --here`.
- **Test.** `TestAPromotionProvesNoLAN` and `TestAGatewayThatReturnsElsewhereCarriesNothing` in `internal/device/gateway/pair`.
