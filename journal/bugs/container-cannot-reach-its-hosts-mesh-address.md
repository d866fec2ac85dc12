# A container could not reach its own host's mesh address

**Found by** an independent tester (a model) of the host's guards.

**Cause.** The mesh address takes packets only from the tunnel and from this machine itself, so that nothing goes round the gate.

**Fix.** NAT takes a guest's call to the host's address on the guest's own link, which the guest could reach already.

**Tried, or left.** A plain opening was rejected. The only sign of a guest is a bridge with no wire, or a link's name. Another VPN's tap and the LAN of a router in a container look the same, so a removed device could have reached services that trust the mesh address.

**Test.** `TestAContainerCallsItsHostsMeshAddressAndGainsNothingByIt`.
