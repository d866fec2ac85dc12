# A download from a killed userspace daemon hung

**Found by** an independent tester (a model) of phones, rules and the proxy.

**How it showed.** The daemon was killed and started again. A laptop that was waiting to read from its `--expose` port got no reset.

**Cause.** The sockets died with the daemon, and a reader sends nothing that would draw a reset. The gate had its notes, but took those connections for live.

**Fix.** A userspace daemon takes the noted connections of its own address and its subnets as over. It asks each other end for a session, and prompts it. Its phones' connections to others go on.

**Cost.** A handshake with each such peer after a start. A service behind another userspace daemon that has itself lost the connection may see an empty one, which is reset.

**Test.** `TestADaemonsOwnStackTakesItsConnectionsWithIt` and `TestAKilledUserspaceDaemonResetsItsPeersWhenItIsBack`.
