# A rebooted gateway took the lead from a standby with an expiry

**Found by** an independent tester (a model) of gateways and phones.

**How it showed.** With no uplink it had no lease, and so carried nothing.

**Cause.** With no date it counted its partner as expired, and itself as alone.

**Fix.** A partner is shut out by an expiry only where the date is known.

**Cost.** None. The gate still refuses such a partner's packets.

**Test.** `TestAGatewayWithNoDateLeavesTheLeadWithAStandbyThatWillExpire` in `internal/device/gateway/pair`.
