# A removed device kept its connections to a container

**Found by** an independent tester (a model) of connectors under live flows.

**How it showed.** A service with one slot ran in a container, on a published port. The laptop that held the slot was removed, and nobody else was served again. No data passed.

**Cause.** The gate sends no reset to this device's own address in a removed device's name, since the kernel aborts those sockets. It lists none of a container's.

**Fix.** The kernel's table of NAT says which of those connections are a guest's, in either direction. Those are reset, as a routed machine's are.

**Cost.** A host that forwards lists that table at each change of the roster. With 30,000 entries a tester (a model) measured 0.2 s of processor time for each, and 58 MB resident against 32, in one run.

**Test.** `TestARemovalEndsAContainersConnections`.
