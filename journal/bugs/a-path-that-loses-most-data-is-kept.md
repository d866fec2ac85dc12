# A path that loses most of a tunnel's data is kept (open)

**Found by** a model, trying the fix for [a path that withholds all of it](a-path-that-withholds-only-data-is-kept.md). With probes passing and 80% of the data lost, the tunnel stays where it is.

**Cause.** A path is put to the test only after 15 s of silence, and each packet that arrives ends a silence.

**Considered, and not built.** The receiver could read the loss from WireGuard's counters. But a sender at five times its uplink's rate looks just the same, since probes go ahead of data there.
That flow would then move onto a hub, and fill the uplink that carries orders. Telling the two apart takes a trial of both paths under load.

**Test.** `TestKnownAPathThatLosesMostDataIsKept`.

**A lead that led nowhere.** Rekeys over a satellite lose nothing: 0 of 216,641 probes in four minutes among 14 daemons, with round trips of up to 1.2 s. `TestRekeysOverASatelliteLoseNothing` also loses a third of the handshakes' messages.
