# Rules with no priority cut a LAN that clashed off

**Found by** an independent tester (a model) of the host's guards, by reading.

**How it showed.** After ten of `ip rule add`, a home's machines got no answer from a laptop.

**Cause.** The kernel puts each such rule just ahead of qmesh's, which move ahead again, three priorities at a time. At 0 the rules for neighbours were left out, since they jump between two priorities.

**Fix.** At 0, what the machine sends from its address on that LAN is let out by a rule that needs no such jump.

**Cost.** None.

**Test.** `TestAClashingLANIsStillAnsweredOnceRulesHaveReachedPriorityZero`.

**Tried, or left.** Starting at a later priority would put qmesh behind other VPNs' fixed rules whenever no process runs.

**Second fix.** That left a LAN behind the machine without most UDP. At 0 each jump is now replaced by a copy of the rules that it leads to, so routing is the same at every priority.
The first draft let a sign-in outlive the daemon, because the copy for UDP also held the sign-in's rule for TCP. The test caught it.
