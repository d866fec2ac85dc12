# TCP came late to a thin hub

- **Found by** the project's own simulator, whose seed 707443 passed or failed with any change of packets.
- **How it showed.** With every hub on 256 kbit/s and three of four dead, sites without UDP took 15 to over 27 s to hear of a removal.
- **Cause.** A caller kept to UDP for 24 s after it last heard a congested hub, though UDP had been blocked since. And one whose connection had broken checked by UDP for two more timeouts, or 8 s, before it dialled again.
- **Attempt.** A caller dials 4 s after it first wanted to, if no datagram has come since. A source's broken connection is replaced at once. Over runs of that seed with other random draws, the median of the slowest waits fell from 19 s to 15.
- **Cost.** A congested hub gets a dial from each caller whose datagrams are all lost for 4 s.
- **Undone.** It left as many runs late, and may feed an overloaded hub more dials: one run of `hubs-stall` on busy cores passed its limit of 15 MB, where a run without it took 8.6.
- **Still open.** 4 of 17 such runs miss the simulator's bound, as 2 of 10 did: three its 6.6 s for a busy device, and one its 27 s. In the two that were traced, a TCP connection stalled for 8 s or more as the hub's uplink lost its packets, and the order waited behind them.
