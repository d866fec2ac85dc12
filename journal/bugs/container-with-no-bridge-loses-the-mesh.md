# A container with no bridge lost the mesh

**Found by** an independent tester (a model) of the fix for [a gateway's NAT](masquerade-lets-the-lan-in-as-the-gateway.md), which caused it. It was
never released.

**How it showed.** A masqueraded container on a plain veth could not call a member.

**Cause.** Only bridges counted as the machine's own.

**Fix.** So do links with the names that container tools give, unless they are uplinks or lead to a routed subnet.

**Cost.** A LAN on a link with such a name counts as the machine's own.

**Test.** `TestNATLendsTheMeshAddressOnlyToGuests`.
