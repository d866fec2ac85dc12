# A userspace pair dropped its address every two seconds

**Found by** an independent tester (a model) of gateways and phones.

**How it showed.** keepalived restarted without end.

**Cause.** The daemon asked for the route to the shared address. Once it held that address, the route named no link.

**Fix.** It asks for the route to the hosts beside an address of its own.

**Cost.** None.

**Test.** `TestALinkStaysHomeToASharedAddressThatTheMachineHolds` in `internal/device/host/guard`.
