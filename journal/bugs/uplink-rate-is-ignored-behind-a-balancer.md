# The uplink's rate was ignored behind a balancer

- **Found by** a model that tried other projects' bug reports on daemons.
- **How it showed.** A forwarded port gave every caller the router's inside address. The hub showed their paths as `lan`, and sent over 100 Mbit/s in spite of `--uplink 2mbit`.
- **Cause.** A path counted as the LAN's by its address alone.
- **Fix.** Each answer to a probe already says at which address the peer sees this device. A path is the LAN's only if that address is on the LAN too. Asking whether the peer's record lists its address was rejected, since neighbours seldom hold each other's records.
- **Test.** `TestACallerIsANeighbourOnlyIfItSeesThisDeviceOnTheLAN` in `internal/network/route`.
