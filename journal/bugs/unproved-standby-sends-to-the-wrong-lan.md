# An unproved standby sent its own traffic to the wrong LAN

**Found by** an independent tester (a model) of gateways and phones.

**How it showed.** A server was made the standby while it stood at a site with the same numbers. Its traffic for the scanner reached that site's machine in the clear.

**Cause.** The guards took the gateway's subnets for served ones from the log alone.

**Fix.** While a member is astray, its guards fence those subnets as any other member's do. Changing the layout was considered first, but the proof needs to know which link would serve them.

**Cost.** A paired gateway's own programs lose its LAN for a moment after a link returns.

**Test.** `TestAMachineThatIsAstrayFencesItsOwnSubnetAndStillKnowsItsLink` in `internal/device/host/netplan`.
