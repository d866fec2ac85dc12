# A path that loses most of a tunnel's data was kept

**Found by** a model, trying the fix for [a path that withholds all of it](a-path-that-withholds-only-data-is-kept.md). With probes passing and 80% of the data lost, the tunnel stays where it is.

**Cause.** A path is put to the test only after 15 s of silence, and each packet that arrives ends a silence.

**The difficulty.** The receiver can read the loss from WireGuard's counters. But a sender at five times its uplink's rate looks just the same, since probes go ahead of data there.
That flow would then move onto a hub, and fill the uplink that carries orders.

**Fix.** The tunnel reports each 10 s in which it lost over half, at up to 200 packets a second. The first report starts 20 probes that are large both ways. The second moves the tunnel if 16 were answered.
Probing after a single report would not do: an outage that has just ended looks the same. If the loss follows the tunnel, it goes back, and trials come ever less often. A trial costs 40 KB.
The two halves were tested apart, in simulation, and not with a real firewall.

**Tests.** `TestTheMuxIsToldOfAPathThatLosesMostData`, `TestAPathThatLosesOnlyDataIsLeftUnlessTheLossFollows`.

**A lead that led nowhere.** Rekeys over a satellite lose nothing: 0 of 216,641 probes in four minutes among 14 daemons, with round trips of up to 1.2 s. `TestRekeysOverASatelliteLoseNothing` also loses a third of the handshakes' messages.
