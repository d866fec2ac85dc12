# A gateway passed the mesh's packets to a wider uplink

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** With the subnet's port down, what members sent was decrypted and left by a route to 10.0.0.0/8.

**Cause.** Any link with an overlapping route of /8 or longer counted as the subnet's.

**Fix.** A served host belongs to the narrowest network that holds it, counting one that a link has had and lost, and not counting a wider route
through a router. The filter, in both tables, and the witness go by that.

**Cost.** A subnet that only a wider route led to needs a route of its own. `status` gives the line.

**Test.** `TestAServedSubnetIsOnlyOnItsOwnLink`.

**Tried, or left.** A gateway that has never seen the subnet's own link cannot tell a wider attached network from a LAN of which it routes a part.

**Second fix.** A link that is down and has an address in the subnet now counts as the subnet's, in userspace mode too (`TestASubnetWhosePortHasAlwaysBeenDownGoesByNoOther`). With no address anywhere, the two cases are the same machine.
Refusing both would close every route to one host or a part of a LAN, and every gateway in a container. Refusing only where a port is unused would do that on most small routers.
