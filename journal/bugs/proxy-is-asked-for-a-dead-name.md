# A proxy was asked for a hub by a dead name

- **Found by** an independent tester (a model) of pages and proxies.
- **How it showed.** A hub had two endpoints, a name and an address. The name stopped resolving. A clinic behind a proxy then stayed dark, and missed a removal, until its daemons were restarted.
- **Cause.** A proxy's rules go by name, so the daemon asks for an address by the name that led to it. It never forgot that name.
- **Fix.** Each answer for a name replaces the last. An address that the name no longer leads to is asked for by its numbers.
- **That was not enough.** A second tester (a model) showed that a name which the hub has given up is never looked up again, and that a name may fail only at the proxy. So a proxy that fails on a name, and does not forbid it, is also asked for the address.
- **Cost.** While a hub is down, a proxy gets two requests for each try.
- **Nor was that.** A proxy that forbade the old name, or took over 6 s to find it dead, was never asked for the address. The transport was still guessing a name from an address.
- **The rule.** Each dial now carries the ways in which the hub writes that endpoint today. A name that has left its record is not asked for. If it gives both, both are asked for, 250 ms apart. If it gives only a name, a slow proxy is not raced by the address, since local DNS may have given a block page's.
- **Test.** `TestAProxyIsAskedForEachWayThatAHubGives` in `internal/network/transport`.
