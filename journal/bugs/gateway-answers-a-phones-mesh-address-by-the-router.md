# A gateway answered a phone's mesh address by the router

- **Found by** an independent tester (a model) of the whole mesh under load.
- **How it showed.** Encrypted packets for mesh addresses reached a clinic's router. This is the likely sender of [the earlier ones](mesh-addresses-once-reached-a-clinics-router.md).
- **Cause.** A phone with `wg-quick`'s routes reached a pair member's own port through its tunnel, and the daemon answered that source.
- **Fix.** A phone's datagram for the daemon's port is refused as a loop.
- **Cost.** A phone cannot use that UDP port on a routed machine.
- **Test.** `TestAPhoneCannotReachTheDaemonsPortThroughItsOwnTunnel` in `internal/device/tunnel`.
- **Not chosen.** Keeping the daemon's sockets from all mesh addresses would cut off a hub whose real address lies in the range.
