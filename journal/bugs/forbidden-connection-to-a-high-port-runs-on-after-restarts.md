# A forbidden connection to a high port ran on after restarts

**Found by** an independent tester (a model) of the fix for [a forbidden connection that ran
on](forbidden-connection-runs-on-after-a-gateway-restart.md), which caused it. It was never released.

**How it showed.** A connection from port 9000 to 27017 outlived restarts of both daemons, and a rule that allowed only the reverse.

**Cause.** Any port from 16000 up was taken for a caller's.

**Fix.** Only ports from 32768 up are. Where the ports do not tell, both directions must stay allowed, unless a rule names one's port.

**Cost.** Such a connection is reset by a rule for every port in its own direction.

**Test.** `TestAConnectionFromBeforeARestartIsJudgedAsItBegan`.

**Tried, or left.** A caller below 32768 of a service above it is still misjudged once both gates have restarted. Only a saved record of each flow
could tell.
