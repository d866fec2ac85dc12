# Moving the `local` rule killed the mesh

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** With that rule behind qmesh's, as for VRFs, no mesh traffic arrived.

**Cause.** The fence was looked up first for the machine's own addresses.

**Fix.** qmesh looks those that are fenced up in `local` itself.

**Cost.** One rule for each.

**Test.** `TestOtherProgramsTablesAndRulesStayTheirs`.
