# A gateway's NAT let its LAN into the mesh as the gateway

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** The gateway masqueraded all that left its LAN. A removed laptop on that LAN fetched a page from a server at another site.

**Cause.** The filter accepted whatever left by the tunnel. NAT had by then given the packet the mesh address, so the gate took it for the gateway's
own.

**Fix.** A forwarded packet is marked by the link that it came by, before NAT. Only a bridge with no wire, no default route and no routed subnet may
borrow the mesh address. A routed subnet's addresses are translated to themselves ahead of other NAT, so that rules which name them still work.

**Cost.** A machine that forwards now tracks connections. A LAN that is masqueraded and not routed no longer reaches the mesh as its
router. A new bridge causes a survey.

**Test.** `TestNATLendsTheMeshAddressOnlyToGuests`.

**Tried, or left.** Matching on the kind of the incoming link needs Linux 5.1, and cannot tell a router's bridge from Docker's. A bridge whose only
way to a LAN is a veth still counts as the machine's own.
