# A routed machine's stream dies when its route is widened

- **Found by** a tester (a model) of clients and connectors.
- **How it showed.** A /24 was replaced by a /23. A monitor's UDP stream never arrived again, and its TCP connections hung.
- **Cause.** The gateway kept giving an answered flow the unique address that it began with, which had gone with the old route. Each lost packet renewed the flow.
- **Fix.** A routed machine's UDP flow takes its source afresh when its unique address has gone, or when it has a plain one and the other end leaves the clinic. A TCP connection whose unique address has gone is reset.
- **Cost.** None now. The first version gave up a plain source at every change of the log, which a tester (a model) showed to silence a server's connected socket.
- **Tests.** `TestARoutedMachinesFlowsFollowAWiderRouteOrAreReset` and `TestARoutedMachinesStreamKeepsItsPlainSourceUntilTheOtherEndMoves` in `core/policy`.
