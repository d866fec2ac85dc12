# `why` said that an exposed host that was off could be reached

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** It said "can reach", and a program's connection was reset 3 s later.

**Cause.** An exposed port accepts before it has dialled its service.

**Fix.** After a connection is accepted, `why` asks that daemon whether the service has answered lately. If not within 2 s, it says `unknown`.

**Cost.** One more round trip, or 2 s with a daemon that answers no inquiry.

**Test.** `TestWhySaysCanReachOnlyWhenItHasSeenIt`.
