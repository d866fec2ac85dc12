# Signatures waited behind the tunnels' work at an overloaded hub (eased, and still open)

**Found by** the lab: in one run of `all-pairs`, five signatures took 100 s to meet. A smaller shape shows it every time: 260 daemons with all their tunnels in use, on two cores.

**Cause.** Signatures travel over the links, whose packets shared a socket with lookups and handshakes. Those grow with the tunnels, and at each hub 5 to 8 MB stood in that queue.
With a time stamp on each message, those to hubs came 4 s late at the median, 30 s at the 90th percentile and 85 s at worst. Those to laptops came 0.1 s late, and the replica itself was quick.

**Fix.** On Linux the kernel sorts links' packets into a socket of their own. In one run of the same shape the three figures were 0.9, 5 and 30 s. The machine was shared, so take them as rough.

**Cost.** One more socket and reader for each port. Nothing changes on the wire.

**Not taken.** Moving links to the leases' lane would put a catch-up ahead of leases on the way out.

**Still open.** With so little processor time each admin's command takes 10 s, checks queue at the hubs and links are replaced, so that shape still fails. `all-pairs` and `burst` were not run again.

**Test.** `TestALinksPacketsWaitBehindNoOthers`.
