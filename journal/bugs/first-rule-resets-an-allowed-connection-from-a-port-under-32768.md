# A first rule reset allowed connections of a userspace laptop

**Found by** an independent tester (a model) of the fix for [who opened a connection](forbidden-connection-to-a-high-port-runs-on-after-restarts.md),
which caused it. It was never released.

**How it showed.** After the server's restart, a rule for every port reset a third of them.

**Cause.** gVisor picks ports from 16000 up, and those below 32768 did not tell who had called.

**Fix.** It picks from 32768 up.

**Cost.** A third fewer ports. A caller on the last release still has the old ones.

**Test.** Its own went with the guess from ports, when gates began to note who opened each connection.
