# A home's UDP feed reaches the clinic from another uplink

**Found by** an independent tester (a model) of the last fixes to the host's guards.

**How it showed.** A home's machine subscribed to a laptop's feed, on a LAN with a routed subnet's numbers. The clinic's machine with that address got the feed while the Wi-Fi was down beside a spare uplink, and after a move to a LAN that does not clash.

**Cause.** The filter keeps its rules for such callers only while a LAN clashes, or there is no uplink at all.

**Fix.** Once the machine has been on such a LAN, the rules stay for as long as the daemon runs. The sets' own timeouts say who is a caller. Taking the rules away when the sets are empty would save two look-ups a datagram, and add a race.

**Cost.** The kernel goes on tracking connections after the move. On any uplink, a datagram for the clinic's machine with a caller's address and both of its ports is dropped, until that flow has been silent for a day, the clinic's LAN is proved, or the daemon restarts. `status` names it.

**Test.** `TestAHomesCallerIsKeptInMindOnAnUplinkThatDoesNotClash`.
