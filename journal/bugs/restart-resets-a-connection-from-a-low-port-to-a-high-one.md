# A restart reset a connection from a low port to a high one

**Found by** an independent tester (a model) of the fix for [a forbidden connection that ran
on](forbidden-connection-runs-on-after-a-gateway-restart.md), which caused it. It was never released.

**How it showed.** A connection from port 9000 to a database's 27017 was reset when the server's daemon restarted.

**Cause.** The ports alone said who had opened it.

**Fix.** A port that a rule names is a service's. A segment whose reverse is allowed waits, and is not reset.

**Cost.** None.

**Test.** `TestAConnectionToAHighPortThatARuleNamesOutlivesARestart`.

**Tried, or left.** Under a rule for every port, in one direction only, such a connection is still reset: it looks just like the answers of one that
is forbidden.
