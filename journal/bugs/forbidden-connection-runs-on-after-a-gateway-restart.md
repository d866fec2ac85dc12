# A forbidden connection ran on after a gateway's restart

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** A phone lost its tag, and its connection to a routed machine went on, because another rule let that machine call phones.

**Cause.** After the restart the flow was filed under the machine, which spoke first.

**Fix.** As for [its twin](first-rule-resets-a-connection-that-it-allows.md). The same judgement is made when the connection is taken up.

**Cost.** As there.

**Test.** `TestAConnectionFromBeforeARestartIsJudgedAsItBegan`.

**Tried, or left.** A caller that uses a low port for a service on a high one is still taken for the called, on a gate that has restarted, if the
rules allow that reverse flow.
