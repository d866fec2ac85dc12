# Large datagrams never reached a gateway's mesh address

- **Found by** an independent tester (a model), from other projects' bug reports.
- **How it showed.** A routed machine with no path MTU discovery sent 1,400-byte datagrams. A far laptop got 10 of 10, and the machine's own gateway none.
- **Cause.** The filter [copies such a packet into the tunnel](scanner-cannot-reach-the-leader.md), and the kernel sets "don't fragment" on the copy.
- **Not chosen.** The filter could clear that bit again. But Linux 7.3 refused that rule inside a user namespace, so a gateway in an unprivileged container would have lost its whole filter, and with it its tunnel.
- **Fix.** A copy of what may be fragmented takes a route with an MTU of 65,520, and the daemon cuts it into fragments as it reads it. A packet that forbids fragments still draws "too big".
- **Cost.** One route on a gateway, and one comparison for each packet that is read.
- **Test.** `TestARoutedMachinesLargeDatagramsReachItsGatewaysMeshAddress` in `e2e/guards`, and `TestAPacketThatDoesNotFitComesInFragments` in `internal/device/tunnel/offload`.
