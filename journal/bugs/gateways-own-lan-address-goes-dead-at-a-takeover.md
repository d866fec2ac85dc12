# A gateway's own LAN address goes dead at a takeover

This is still open, and no fix was tried.

- **Found by** an independent tester (a model) of gateways with a standby.
- **How it shows.** After a drill, connections from the mesh to the idle machine's own LAN address hang, and no new one opens.
- **Cause,** by reading. The leader passes those packets to the LAN. The idle machine serves that subnet too, so it has no proof of the link, and drops what comes there from a mesh address.
- **Next.** While it stands aside, its guards could believe that link, and answer by the shared address. They would then change at every takeover.
- **Test.** `TestKnownIssueABoxThatStandsAsideIsOutOfReachAtItsLANAddress` in `e2e/gateways`.
