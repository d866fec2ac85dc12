# DNS to a member's address went to a wide LAN

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** A resolver that was named by its mesh address was asked in the clear on a 10.0.0.0/8 LAN.

**Cause.** A name server inside the LAN's mask was taken for the LAN's.

**Fix.** A member's address is the LAN's only if it is this machine's own there, a router's, or on [a LAN within the mesh's
range](lan-whose-resolver-has-a-members-address-cuts-a-laptop-off.md).

**Cost.** A wide LAN whose name server has a member's address, and is not its router, gives this machine no DNS.

**Test.** `TestPlan`.
