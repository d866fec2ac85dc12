# Docking resets a container's connection

**Found by** an independent tester (a model) of connectors under live flows. It is still open, and no fix has been tried.

**How it showed.** A container had a connection to a routed machine's plain address. The laptop was plugged into that machine's LAN, and the connection was reset. The laptop's own go on.

**Cause**, by reading. Routing keeps a flow in the tunnel by its source, the mesh address, which a container's packet gets only after routing. It follows the proved link, and is masqueraded afresh.
A fix would have to mark such flows for a routing rule of their own.

**Test.** `TestKnownDockingResetsAContainersConnection`.
