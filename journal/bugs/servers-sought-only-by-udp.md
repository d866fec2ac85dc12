# A server was sought only by UDP, and not at all behind its gateway

- **Found by** an independent tester (a model) of links, as two leads.
- **How it showed.** A server whose firewall let in only TCP never heard of a removal once it had lost its hub. Nor did one with only IPv6, when its gateway died over a lease after its hub had first missed it.
- **Cause.** Devices called a named server only by UDP. And a hub took a lease of direct silence to mean that the server had lapsed.
- **Fix.** A knock follows each unanswered call. A server that hears itself named checks the hubs through its relays.
- **Cost.** A silent server costs one more packet for each call and TCP port.
- **Test.** `TestAServerThatOneLaptopCanCallByTCPHearsInTime` and `TestAServerThatItsHubHearsOnlyThroughRelaysIsStillSoughtAfterALease` in `internal/network/overlay`.
