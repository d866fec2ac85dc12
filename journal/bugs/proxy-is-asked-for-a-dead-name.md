# A proxy was asked for a hub by a dead name

- **Found by** an independent tester (a model) of pages and proxies.
- **How it showed.** A hub had two endpoints, a name and an address. The name stopped resolving. A clinic behind a proxy then stayed dark, and missed a removal, until its daemons were restarted.
- **Cause.** A proxy's rules go by name, so the daemon asks for an address by the name that led to it. It never forgot that name.
- **Fix.** Each answer for a name replaces the last. An address that the name no longer leads to is asked for by its numbers.
- **Cost.** None. The name is still tried too.
- **Test.** `TestAProxyIsAskedByANameOnlyWhileThatLeadsToTheAddress` in `internal/network/transport`.
