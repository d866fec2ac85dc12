# A removal left a bound service's connections open

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** A service bound to `qmesh0` held a removed device's connection.

**Cause.** The library's request to destroy a socket names no interface.

**Fix.** The request is built here, with the interface and the socket's cookie.

**Cost.** None.

**Test.** `TestARemovalEndsTheConnectionsOfABoundService`.
