# A container cannot reach its own host's mesh address

**Found by** an independent tester (a model) of the host's guards.

**Cause.** The mesh address takes packets only from the tunnel and from this machine itself, so that nothing goes round the gate.

**Not fixed.** The only sign of a guest is a bridge with no wire, or a link's name. Another VPN's tap and the LAN of a router in a container look the same, so an opening would let a removed device
reach services that trust the mesh address. A container reaches its host at the bridge's address.

**Test.** `TestKnownAContainerCannotReachItsHostsMeshAddress`.
