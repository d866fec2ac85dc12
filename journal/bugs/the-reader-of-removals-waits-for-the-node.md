# The reader of removals waits for the node

**Open.** Among [100,000 daemons](../where-the-time-goes.md), an order lay unread at one gateway for 31 s, and closing the gate then took 0.4 ms. Its machine was full. Among 30,000, a hub's reader had held one datagram for 21 s.

The lab logs the stack of a reader of removals that is stuck, and did so at over 450 daemons. Most were waiting for the lock of `transport.Mux`.
The reader takes that lock to receive each datagram in its lane, and again to send each answer. Probes, ticks and sends take it too. Where a thread may wait long for a core, each turn costs the reader a wait, and an order queues behind the checks that came before it.

So [the lane](../order-lane.md) keeps other packets from crowding an order out, but not other work from delaying it.

**To try:** open an order and close the gate before any step of the node, and leave the answers to another goroutine. A test can hold the node's lock, send a check and then an order, and expect the bar.
