# A UDP stream died for good when a userspace gateway was renumbered

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** After the gateway's LAN address changed, a new socket worked and the old one never did.

**Cause.** The flow's socket kept the lost address, and each failed write kept the flow alive.

**Fix.** Such a failure ends the flow, and the next datagram makes another.

**Cost.** One datagram is lost.

**Test.** `TestAUserspaceGatewayOutlastsAScanAReusedPortAndANewAddress`.
