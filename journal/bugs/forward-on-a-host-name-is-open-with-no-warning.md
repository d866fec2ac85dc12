# A forward on a host's name was open with no warning

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** A stranger on the LAN got into the mesh, and `status` said nothing.

**Cause.** The warning went by the option's text.

**Fix.** It goes by the address that is listened on.

**Cost.** None.

**Test.** `TestAForwardOnAHostsNameIsWarnedOf`.
