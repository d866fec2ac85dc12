# A server that a member could call missed a removal

- **Found by** the project's own tests, and shown on daemons by an independent tester (a model) of the known issues.
- **How it showed.** A routing fault parted a server with a public endpoint from the hub. A laptop reached both, and the server still served a thief 75 s after the removal.
- **Cause.** Sites looked only for silent hubs. The server cannot open a site's NAT, and nobody called it.
- **Fix.** Hubs check the servers whose records they hold, and name the silent ones in a new datagram. Every device then checks those. The server heard after 6 s. Having every device check every server after each order was rejected: 140 servers would take 9,800 entries in each clinic's NAT. A device that gave no endpoint is still not sought, since it may be a laptop that is switched off.
- **Cost.** While a server is silent, each device sends it one datagram in 16 s, for up to a lease. Devices of earlier releases take no part.
- **Test.** `TestAServerThatOneLaptopCanCallHearsInTime` and `TestAServerIsSoughtOnlyWhileItIsSilentAndMayBeLeased` in `internal/network/overlay`.
