# A silent ssh-agent blocked an admin's removals

**Found by** an independent tester (a model) of what lies outside the mesh.

**How it showed.** `qmesh agent` waited for ever for an ssh-agent that had stopped answering, and held the vote record's lock. The same admin's `remove` hung.

**Cause.** No call to the agent had a deadline.

**Fix.** The agent must list its keys within 5 s, before the lock is taken, and sign within 20 s.

**Cost.** A token must be touched within 20 s.

**Test.** `TestASilentAgentIsGivenUpOnAndHoldsNoLock`.
