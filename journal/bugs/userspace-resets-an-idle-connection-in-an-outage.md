# A userspace daemon reset idle connections in a long outage

**Found by** an independent tester (a model) of faults under load.

**How it showed.** An idle TCP connection with a userspace daemon at either end was reset by an outage of 12 minutes. Between TUN devices it went on.

**Cause.** The daemon's own stack sends keepalives after 10 minutes, and gVisor gives up after nine unanswered ones, 75 s apart.

**Fix.** The stack sends a keepalive every 5 minutes, and gives up after 24 hours, when the gates forget a silent connection too. A peer that has lost the connection answers with a reset, which still ends it at once.

**Cost.** A connection from a laptop that is switched off holds one of a port's 4,096 slots for a day, where it was 21 minutes.

**Test.** `TestAnIdleConnectionOutlastsAnOutageOfUpToADay`.

**Tried, or left.** With no keepalives such a slot would never be freed, because the service's own keepalives stop at its daemon. Data that stays unacknowledged still ends a connection after 15 minutes, as on Linux.
