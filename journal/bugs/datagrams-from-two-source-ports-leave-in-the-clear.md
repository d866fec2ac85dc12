# Datagrams from two source ports left in the clear

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** One new UDP socket in 14,000 of a container or a routed machine sent to a mesh address by the uplink.

**Cause.** The opening for the daemon's sockets named only ports 41819 and 41820, and applied to forwarded packets too.

**Fix.** What the daemon sends is known by its mark alone. Its ports are open only to what is for this machine. One routing rule stays, for this
machine's look-ups from the daemon's port, because the kernel's check of sources needs it. The filter does not honour it.

**Cost.** None.

**Test.** `TestTheDaemonsPortsOpenNothingForOthers`.
