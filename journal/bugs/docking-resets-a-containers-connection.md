# Docking resets a container's connection

**Found by** an independent tester (a model) of connectors under live flows.

**How it showed.** A container had a connection to a routed machine's plain address. The laptop was plugged into that machine's LAN, and the connection was reset. The laptop's own go on.

**Cause.** Routing keeps a flow in the tunnel by its source, the mesh address, which a container's packet gets only after routing. It follows the proved link, and is masqueraded afresh.

**Fix.** While a link is proved, the filter marks the flows that NAT has given the mesh address, and a routing rule keeps those in the tunnel. Their answers are marked too, for `rp_filter`.

**Test.** `TestAContainersConnectionOutlivesDocking`.
