# A routed machine's stream dies when its route is widened

- **Found by** a tester (a model) of clients and connectors.
- **How it showed.** A /24 was replaced by a /23. A monitor's UDP stream never arrived again, and its TCP connections hung.
- **Cause.** The gateway kept giving an answered flow the unique address that it began with, which had gone with the old route. Each lost packet renewed the flow.
- **Fix.** After a change of the log, a routed machine's UDP flow takes its source afresh, unless its unique address still leads there. A TCP connection whose unique address has gone is reset.
- **Cost.** None that was seen.
- **Test.** `TestARoutedMachinesFlowsFollowAWiderRouteOrAreReset` in `core/policy`.
