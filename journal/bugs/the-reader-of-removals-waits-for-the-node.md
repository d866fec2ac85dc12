# The reader of removals waits for the node

**Open.** Among [100,000 daemons](../where-the-time-goes.md), an order lay unread at one gateway for 31 s, and closing the gate then took 0.4 ms. Its machine was full. Among 30,000, a hub's reader had held one datagram for 21 s.

The lab logs the stack of a reader of removals that is stuck, and did so at about 460 daemons. Two thirds were waiting for the lock of `transport.Mux`, and about 30 each for the links' lock and the replica's.
An order itself closes the gate before any lock is taken. But the same reader also takes the checks, and for each of those it locks the node to receive, the links to answer, and the node again to send. Where a thread may wait long for a core, each of those turns costs a wait, and an order queues behind the checks that came before it.

So [the lane](../order-lane.md) keeps other packets from crowding an order out, but not other work from delaying it.

**To try:** let the reader only open datagrams and close the gate, and leave everything else to another goroutine, with a bounded queue. A test can hold the node's lock, send a check and then an order, and expect the bar.
