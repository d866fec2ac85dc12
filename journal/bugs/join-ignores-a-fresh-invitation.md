# `join` ignored a fresh invitation

**Found by** an independent tester (a model) of the operator's and admins' tools.

**How it showed.** A device had an invitation whose gateway had been replaced. `join` with a fresh one exited 0, kept the old contacts, and never found the mesh.

**Cause.** The invitation was stored only the first time.

**Fix.** One that is no older replaces it, in one atomic write. A running daemon reads it at its next start.

**Cost.** None.

**Test.** `TestAFreshInvitationReplacesAnOlderOne`.
