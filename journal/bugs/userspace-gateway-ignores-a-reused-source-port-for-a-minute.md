# A userspace gateway ignored a reused source port for a minute

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** With no fault, about the 180th short connection to a routed web server hung.

**Cause.** gVisor hands a SYN for a connection in TIME_WAIT only to a listener, and subnets have a forwarder.

**Fix.** Such a SYN ends the TIME_WAIT first.

**Cost.** One look-up for each SYN.

**Test.** `TestAUserspaceGatewayOutlastsAScanAReusedPortAndANewAddress`.
