# A busy side port stopped the daemon

- **Found by** an independent tester (a model), from other projects' bug reports.
- **How it showed.** A web server had port 443 when a hub with a `tcp://` endpoint started. The daemon exited, and took its tunnels and its seat as a voucher with it. A busy port for `--metrics`, `--dns`, `--socks5` or `--forward` did the same.
- **Cause.** Each listener decided for itself whether its failure was fatal.
- **Fix.** Package `side` starts them all. One that fails is a warning in `status`, and is tried every 2 s. Only a miswritten address is still an error. `--share-tcp` leaves port 443 to a web server that passes it on, or else the daemon would take the port when that server restarts.
- **Cost.** Someone who mistypes a port that is in use gets a warning, and no exit code.
- **Tests.** `TestKernelHubRunsWhileItsOtherPortsAreTaken` in `e2e/paths`, and `TestABusyPortStopsNoTunnelAndIsTakenOnceItIsFree` in `userspace`.
