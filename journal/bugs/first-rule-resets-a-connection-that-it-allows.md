# A first rule reset a connection that it allows

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** A download outlived a restart of the server's daemon, and was reset by a rule that allowed it.

**Cause.** The flow was filed under the end that spoke first after the restart.

**Fix.** The end with an ephemeral port is taken for the opener. If the ports do not tell, the connection ends once either direction that was allowed
is forbidden.

**Cost.** A connection from a low port to a high one, as in active FTP, is reset after a restart unless the reverse is allowed too.

**Test.** `TestAConnectionFromBeforeARestartIsJudgedAsItBegan`.

**Tried, or left.** The first fix let it go on while either direction was allowed. That would have widened [its
twin](forbidden-connection-runs-on-after-a-gateway-restart.md), and was never released.
