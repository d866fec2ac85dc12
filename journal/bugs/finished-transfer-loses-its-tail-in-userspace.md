# A userspace daemon dropped the end of a finished transfer

**Found by** an independent tester (a model) of connectors under live flows.

**How it showed.** A program wrote a whole file and closed. After an outage of 90 s, or over a thin uplink, the reader got part of it and a reset.

**Cause.** The writer's kernel forgets a connection a minute after its close, and answered the daemon's keepalive with a reset. All the data and the FIN could still be read, but
[an earlier fix](reset-by-service-is-passed-on-as-clean-end.md) took any end on a socket with no peer for a reset that a write had taken.

**Fix.** An end is also clean if the socket's failure still waits to be reported. Linux returns an end ahead of a failure only if the FIN came first.
The first version asked `SO_ERROR`. By reading, that also gives an old ICMP error, which would have made a cut stream look whole, so it polls instead.

**Cost.** None. Other systems behave as before.

**Test.** `TestAResetAfterAWholeStreamCutsNothing`.
