# A phone's configuration failed on Wi-Fi that the clinic routes

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** Under wg-quick the tunnel was routed into itself.

**Cause.** `AllowedIPs` held the endpoint.

**Fix.** It leaves that one address out.

**Cost.** The phone reaches its gateway's LAN address outside the tunnel, and the code is a little larger.

**Test.** `TestTheEndpointStaysOutOfTheTunnel`.
