# wg-quick routes its own endpoint, and its resolver, into the tunnel

This is still open.

- **Found by** an independent tester (a model) of clients and the data path.
- **How it shows.** On a Wi-Fi that is another subnet than its gateway's, a phone under `wg-quick` reaches nothing without the uplink. With `--no-names` it loses a carrier's private resolver.
- **Cause.** The settings list the private blocks. The apps keep their own sockets out of the tunnel, and `wg-quick` only adds routes. Taking those addresses off the list would send every port of theirs in the clear.
- **Failed attempt.** `PostUp` lines moved the blocks to a routing table that the tunnel's packets and DNS skip. Both scripts passed. But the apps refuse such lines, and so did programs that give the file to `wg setconf`. A new tester also found that a Wi-Fi's 10.0.0.0/8 then won over the block, which leaked. Both are worse than the bug, so it was undone.
- **Next.** The list is the only setting that both `wg-quick` and the apps route by, and it cannot name a port. So no one file can fix this and not leak. Such lines need a file of their own, and a `suppress_prefixlength` rule for each block.
- **Test.** The two `wg-quick` scripts in `e2e/known/testdata/gateway`.
