# `access` omitted a way in by a gateway's LAN address

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** A rule for a subnet let a vendor reach the gateway's own port 22. `access` listed nobody, and `why` said no.

**Cause.** Both took a device for its mesh address only. The log does not hold a gateway's LAN address.

**Fix.** For a gateway or its standby, `access` lists as `uncertain` whoever may reach any address in its subnets, and `why` names the rule. Any other device in a router's network gets a note.

**Cost.** A rule for one scanner also lists its users for the gateway, on that port.

**Test.** `TestAnswersAgreeWithRealGatesOnRandomHistories` in `internal/core/access`, which now also asks about the machines in a gateway's subnets.
