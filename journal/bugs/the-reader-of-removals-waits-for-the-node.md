# The reader of removals waits for the node

Among [100,000 daemons](../where-the-time-goes.md), an order lay unread at one gateway for 31 s, and closing the gate then took 0.4 ms. Its machine was full. Among 30,000, a hub's reader had held one datagram for 21 s.

The lab logs the stack of a reader of removals that is stuck, and did so at about 460 daemons. Two thirds were waiting for the lock of `transport.Mux`.

**Cause.** The kernel tells an order from a check only by its length. A check that names silent hubs can be as long as an order, so once hubs had died, the reader of removals took checks too.
For each it locked the node to receive, the links to answer, and the node again to send. It also took those locks to pass each order on, to relay one, and to ask whether a stranger was worth a key.
So [the lane](../order-lane.md) kept other packets from crowding an order out, but not other work from delaying it.

**Fix.** For anything that looks like a removal, the reader only opens it and closes the gate. It leaves the rest as errands, in a bounded queue where senders take turns (`transport/removals.go`).
Removals for other devices have a queue of their own. A new order is passed on by another goroutine, in its order of arrival (`links.Mesh.SpreadAside`).
The rule goes by the packet and not by the reader, so it also holds on a port with one socket, and in the lab.

**Test.** `TestAnOrderPassesWhatOnlyLooksLikeOneWhileTheNodeIsBusy` holds the node's lock, and timed out before the fix. The queue of orders has a test, but none holds the links' lock in a whole daemon.

`TestAlteredAndReflectedMessagesAreRefused` had counted deliveries as soon as it had handed over a packet. It now waits until the port is idle, before both of its counts.
