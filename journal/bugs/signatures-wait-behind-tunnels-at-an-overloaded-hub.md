# Signatures waited behind the tunnels' work at an overloaded hub (eased, and still open)

**Found by** the lab: in one run of `all-pairs`, five signatures took 100 s to meet. A smaller shape shows it every time: 260 daemons with all their tunnels in use, on two cores.

**Cause.** Signatures travel over the links, whose packets shared a socket with lookups and handshakes. Those grow with the tunnels, and at each hub 5 to 8 MB stood in that queue.
With a time stamp on each message, those to hubs came 4 s late at the median, 30 s at the 90th percentile and 85 s at worst. Those to laptops came 0.1 s late, and the replica itself was quick.

**Fix.** On Linux the kernel sorts links' packets into a socket of their own. In one run of the same shape the three figures were 0.9, 5 and 30 s. The machine was shared, so take them as rough.

**Cost.** One more socket and reader for each port. Nothing changes on the wire.

**Not taken.** Moving links to the leases' lane would put a catch-up ahead of leases on the way out.

**Test.** `TestNoQueueWaitsBehindAnother`.

## The second try: two more queues

The shape was `all-pairs` with four clinics of 60, `every: 20s` and five removals, under `taskset` on two cores. That is four times the full scenario's load on a core, and leaves a hub 2 to 5% of one.

**The port's lock.** Goroutine dumps of the hubs showed about 25 callers waiting for it at any time: a timer for each tunnel, and a reader for each TCP connection. It serves them in turn, so the orders' reader got one turn in 25,
and needs two or three for a packet. Up to 1.7 MB stood in the orders' socket, and a gateway barred a key 15 s after its laptops. The replica waited there too, with its own lock held.
Tunnels' work now queues first at a turnstile for its lane, so that one caller of each waits for the lock. It costs one uncontended lock for each such step, and under overload the tunnels' set-up gets fewer turns.

**Pieces.** With that mended, one run still had a desk's link carry nothing for 90 s. QUIC's handshake and a proposal are larger than an unmeasured path allows, so they travel in pieces, and those went to the full socket of the lookups.
A piece's serial now says that it is a link's. An earlier release reads such pieces as before, and its own still take the old socket.

| build | from a proposal to the last of three desks, worst of five, in each run |
|---|---|
| before | over 64 s, over 29 s, over 26 s. In each, one or two never came before the run ended |
| the turnstiles | 8 s, over 53 s, 8 s. Each ran beside one of the row above |
| and the pieces, while the machine was much busier | over 31 s, 21 s, 32 s, 28 s |

The machine was shared, so the rows compare only roughly.

**What remained.** Each link's message waited its turn for the replica, 2 s at the median and 26 s at worst in the slowest run. Signatures that are sent without a link shared a lane with the tunnels' probes, and one came 48 s late.
Each admin's command takes 5 to 10 s, so that shape still fails `stable`. Signatures now [go first at the replica](../tiers.md#signatures-and-the-replicas-lock).

**Since then.** In one run of that shape, each admin began to approve within 13 s of the end of the last one's command, and the worst cut-off was 6.4 s. The shape still fails. Commands take 7 s, a quarter of the probes are lost, and no entry was sealed.
The profile has no peak: reading probes and checks 20%, the scheduler and its monitor 20%, the search for routes 8% and handshakes 8%.

**`burst` is another matter.** In a copy with 170 daemons on four cores, every completed removal reached every device within 2.5 s. Each admin runs 100 commands in turn, and each took 1.3 s on the full processors.
A profile had no peak, as [before](../bursts.md). Nothing was changed for it.

**Tests.** `TestARemovalWaitsBehindFewOfTheTunnelsCallers`, and the pieces in `TestNoQueueWaitsBehindAnother`.
