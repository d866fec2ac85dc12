# TCP came late to a thin hub

- **Found by** the project's own simulator, whose seed 707443 passed or failed with any change of packets.
- **How it showed.** With every hub on 256 kbit/s and three of four dead, sites without UDP took 15 to over 27 s to hear of a removal.
- **Cause.** A caller kept to UDP for 24 s after it last heard a congested hub, though UDP had been blocked since. And one whose connection had broken checked by UDP for two more timeouts, or 8 s, before it dialled again.
- **Attempt.** A caller dials 4 s after it first wanted to, if no datagram has come since. A source's broken connection is replaced at once. Over runs of that seed with other random draws, the median of the slowest waits fell from 19 s to 15.
- **Cost.** A congested hub gets a dial from each caller whose datagrams are all lost for 4 s.
- **Undone.** It left as many runs late, and may feed an overloaded hub more dials: one run of `hubs-stall` on busy cores passed its limit of 15 MB, where a run without it took 8.6.
- **Second cause.** Every device of each such site dials the one hub that is left. Their handshakes fill its uplink, and many time out.
- **Fix.** A congested hub [keeps a handshake waiting](late-hubs-are-buried-in-handshakes.md) if its address already has a connection, so each site gets its first one sooner.
- **Test.** `TestACongestedHubMakesOneHandshakeForEachSiteFirst` in `internal/network/route`.
- **Still open.** None of 16 runs now misses the simulator's 27 s, where 1 of 12 did, which is too few to be sure. The slowest took 25 s. Three miss its 6.6 s for a busy device.
- **With [one queue](../one-queue.md),** the mean of each draw's longest wait fell from 15.5 s to about 11. The slowest still take over 20 s, and about one draw in 100 passed 27 s while that was being built.
- **Another attempt.** The rules that were [tried for a returning hub](removal-is-late-after-a-wide-partition.md#another-attempt) ran on this seed too, with eight draws each. The longest waits were 8 to 20 s with none of them, and 6 to 24 s with four sets of them. The set that was written properly gave 9 to 19 s, and made the other case worse.
