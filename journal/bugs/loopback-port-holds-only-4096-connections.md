# A userspace port on loopback holds only 4,096 connections

- **Found by** a tester (a model) of clients and connectors.
- **How it showed.** The 4,097th connection to a `--forward` port hung, though the manual gives 5,120.
- **Cause.** Each caller's address has a share of a port, and on loopback all callers have one address.
- **Fix.** Loopback has no share, but only the port's limit.
- **Cost.** A local program can take a whole port. It could before, from two loopback addresses.
- **Test.** `TestThisMachinesProgramsMayTakeEveryPlace` in `device/userspace/proxy`.
