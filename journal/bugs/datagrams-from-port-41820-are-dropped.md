# Datagrams from port 41820 were dropped

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** A gateway dropped a routed machine's or a phone's UDP from that port as `routing-loop`.

**Cause.** The check looked at the port alone.

**Fix.** It also asks for the device's own address.

**Cost.** None.

**Test.** `TestOnlyTheDaemonsOwnDatagramsAreALoop`.
