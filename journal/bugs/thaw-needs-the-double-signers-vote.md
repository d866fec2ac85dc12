# A thaw needs the double-signer's own vote

**Found by** the simulator, at seed 4249.

**How it shows.** Two replacements of admins wait, one of them saved, and the log freezes. The thaw then needs the vote of the convicted admin, who is absent, and no new change lands.

**Cause.** From the trace: in a freeze, devices accept a saved entry only if it lowers the quorum (`freesAThaw`), and not if it seats the admin whose vote would do.

**Not fixed.** Widening that rule changes which entries a device accepts in a freeze, so it needs a check that a half-upgraded mesh stays whole. It has not been tried. Removals still take effect meanwhile.

**Test.** `TestKnownBugAThawNeedsTheDoubleSignersOwnVote` in `internal/proof/sim`.
