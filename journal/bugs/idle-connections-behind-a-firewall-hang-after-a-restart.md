# Idle connections behind a firewall hung after a restart

**Found by** an independent tester (a model) of the fix for [who opened a connection](ports-decide-who-opened-a-connection.md).

**How it showed.** Connections sat out a restart of both daemons, and a rule then forbade them. Behind `ct state invalid drop`, 16 of 20 stayed open.

**Cause.** The gate did not know their sequence numbers, and asked with an acknowledgement that connection tracking called invalid.

**Fix.** It also sends its own end a SYN and a SYN-ACK. Connection tracking passes one of them whatever its numbers, and the answer draws the reset.

**Cost.** Two more segments for each. A phone is still asked only by the acknowledgement.

**Test.** `TestConnectionsThatSatOutARestartAreResetBehindFirewalls`.
