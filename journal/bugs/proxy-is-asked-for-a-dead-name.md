# A proxy was asked for a hub by a dead name

- **Found by** an independent tester (a model) of pages and proxies.
- **How it showed.** A hub had two endpoints, a name and an address. The name stopped resolving. A clinic behind a proxy then stayed dark, and missed a removal, until its daemons were restarted.
- **Cause.** A proxy's rules go by name, so the daemon asks for an address by the name that led to it. It never forgot that name.
- **Fix.** Each answer for a name replaces the last. An address that the name no longer leads to is asked for by its numbers.
- **That was not enough.** A second tester (a model) showed that a name which the hub has given up is never looked up again, and that a name may fail only at the proxy. So a proxy that fails on a name, and does not forbid it, is also asked for the address.
- **Cost.** While a hub is down, a proxy gets two requests for each try.
- **Still open.** A proxy that takes over 6 s to refuse the name is never asked for the address. Asking for both at once was not tried: where local DNS gives a block page's address, that page could win. A third tester (a model) showed the same if the proxy forbids the name. The cure for both is to forget a name that has left the hub's endpoints, which is not built.
- **Tests.** `TestAProxyIsAskedByANameOnlyWhileThatLeadsToTheAddress` and `TestAProxyThatCannotFindANameIsAskedForTheAddress` in `internal/network/transport`.
