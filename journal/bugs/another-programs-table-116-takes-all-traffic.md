# Another program's table 116 took all traffic

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** A server with a table for VLAN 116 lost both the internet and the mesh.

**Cause.** Every packet was looked up in table 116, whoever's routes were in it.

**Fix.** Tables 113 and 116 have numbers that no VLAN has. Table 115, which the manual names, stays, and a default route in it is ignored.

**Cost.** None.

**Test.** `TestOtherProgramsTablesAndRulesStayTheirs`.
