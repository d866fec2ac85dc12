# A thief's relayed messages passed a connection's window

- **Found by** an independent tester (a model) of [the fix for TCP connections](removal-waited-on-a-direct-tcp-connection.md).
- **How it showed.** A stolen member had a hub relay 4 Mbit/s of sealed messages to a laptop on 64 kbit/s, through the web server on the hub's port 443. The laptop heard of that member's removal after 33 to over 70 s.
- **Cause.** The window held back only the lane of tunnels, and a relayed packet's lane is its sender's choice.
- **Fix.** Only a device's own orders, checks and leases pass a full window. Everything else waits for room, and then leaves by lane as before. The removal took 6.2 and 6.5 s.
- **Cost.** On a full connection, a handshake or a relayed order waits for the next ack.
- **Test.** `TestAnOrderDoesNotWaitBehindMessagesThatAreRelayed` in `internal/network/transport`.
