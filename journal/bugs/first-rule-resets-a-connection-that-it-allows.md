# A first rule reset a connection that it allows

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** A download outlived a restart of the server's daemon, and was reset by a rule that allowed it.

**Cause.** The flow was filed under the end that spoke first after the restart.

**Fix.** A connection whose opener is not known goes on while the rules would let either end open it. The other end's gate, if it knows, resets both.

**Cost.** If both daemons have restarted, a forbidden connection goes on while its reverse is allowed.

**Test.** `TestARuleLeavesAConnectionWhoseOpenerIsNotKnown`.
