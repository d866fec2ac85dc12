# Packets were lost when the other end left a removed relay first (eased, and still open)

**Found by** a tester on real daemons: in five of ten removals of a hub, one direction of a relayed flow lost 3 to 10 packets.

**Cause.** A sender repeated its last packets only if its route still crossed the relay when it heard of the removal. The other end may hear first. It then refuses that relay's packets,
and its probes move the sender to a new route. The sender later found nothing to repeat.

**Fix.** A device remembers the relayed route that it last left. It repeats the packets once it knows both the removal and a new route, in either order. That also covers spare ways that fail.

**Cost.** The last half second may be sent twice, and WireGuard drops the copies.

**Test.** `TestNothingIsLostWhenOneEndHearsOfARemovedRelayFirst`.

**Still open.** On a quiet machine neither build lost a packet. With every daemon stopped for up to 0.1 s at a time, four runs of six lost packets before the fix, and one of six after it. The cause of that one is unknown, and no test shows it.
