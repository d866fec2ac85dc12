# One member's unanswered dials shut a userspace gateway

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** A scan of 1,100 silent ports kept every other member out for half a minute.

**Cause.** All callers shared 1,024 dials.

**Fix.** One caller gets 128 at once.

**Cost.** Its further SYNs wait for their retransmission.

**Test.** `TestAUserspaceGatewayOutlastsAScanAReusedPortAndANewAddress`.
