# A path that withheld only a tunnel's data was kept

**Found by** a developer (a model), by reading, and listed as two known issues: a relay that replays old packets while it withholds new ones, and a direct path that passes probes and drops data.
The second is what a firewall that knows WireGuard does. On real daemons the tunnel stayed dead.

**Cause.** Routes judged a path by what arrived on it, and cannot tell a replay from an answer. They never doubted a direct path that answered probes.

**Fix.** The tunnel judges, since it holds the keys. A session that is made after 15 s of silence must draw an answer to one of four keepalives, on that same session.
If it does not, or if a handshake goes unanswered, the routes are told. They leave a relay. For data alone they also leave a direct UDP path for TCP or a relay, and say so in their answers to probes, so that the other end follows.

**Cost.** About 20 s until the path is left, and again each time that it is retried: after 5 minutes, doubling to an hour. Overload can look the same, so a device leaves at most one direct path in 5 s, after 16.
An earlier release at the other end keeps sending directly.

**Tests.** `TestKernelATunnelGoesRoundAFirewallThatDropsOnlyWireGuard`, `TestTheMuxIsToldOnlyOfAPathThatPassesHandshakesAndWithholdsData`, `TestARelayThatReplaysIsReplaced` and the rest of `route/withheld_test.go`.

**Wrong turns.** Counting WireGuard's counters in the routes would stop replays and not forgeries. Blaming a path at the first silence would do so for one lost keepalive.
The first version never went back to the direct path when the relay died, since the peer's packets hid that: `TestAShunnedPathIsKeptWhileThereIsNoOther`.
