# A restart during a lapse lets in packets that were sent during it

**Found by** a tester (a model), with real daemons.

**How it showed.** Lapsed laptops restart at a dark site, and a peer with no session sends to them. Those packets arrive after the uplink has returned and the leases are renewed. The gate is rightly open by then, so nothing leaks, but the lab's check `lapse` fails. Release 9ee9c0cb does the same.

**Cause.** By reading: `term.follow` knows of a lapse only if the process has seen a lease. So the handshake does not ask the sender to drop what it has kept.

**Fix.** None yet. It must tell a lapse from an ordinary start, after which a kept packet should be delivered.

**Cost.** None.

**Test.** `scenarios/restart-in-a-lapse.yaml` fails while the bug shows.
