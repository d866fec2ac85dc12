# A moved gateway kept the lead after its clinic returned

**Found by** an independent tester (a model) of gateways and phones.

**How it showed.** A gateway started on the wrong LAN while its partner had no uplink. If the partner restarted meanwhile, the wrong one went on leading.

**Cause.** It had the older claim, and a leader never seeks a proof.

**Fix.** It [recognises no machine there](pair-member-moved-while-its-partner-is-down.md), so it never leads.

**Cost.** None beyond that fix's.

**Test.** `TestAMemberMovedWhileItsPartnerIsDownCarriesNothingUntilItIsBack` in `internal/device/gateway/pair`.
