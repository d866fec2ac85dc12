# A local subnet could switch the guards off

- **Found by** an independent tester (a model).
- **How it showed.** `qmesh local subnet` accepted `lo`, `qmesh0` and 0.0.0.0/0. On Windows and macOS the last made every clashing LAN on that link count as the clinic's.
- **Cause.** The command checked only that the link existed.
- **Fix.** It refuses the loopback, qmesh's own interfaces, anything wider than a /8, addresses that are not unicast, and parts of the mesh's ranges.
- **Cost.** Saved entries are left alone, since a gateway may depend on one.
- **Test.** `local.txtar` in `internal/people/cli`, and `TestAGatewayRoutesAPartOfItsLANOnceItsLinkIsNamed` in `e2e/guards`.
