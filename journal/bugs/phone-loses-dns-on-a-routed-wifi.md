# A phone loses ordinary DNS on a routed Wi-Fi

**Found by** an independent tester (a model) of phones and connectors, with `wg-quick`. The apps were not run.

**How it shows.** The gateway routes the Wi-Fi's subnet, and the resolver is in it. Look-ups then go through the tunnel, and fail while no rule allows them or the gateway is down.

**Cause.** `AllowedIPs` is a list of addresses, and cannot leave out a port as a daemon's guards do.

**Way out.** A code that has hubs [names its own servers](../roaming-phones.md#names). For any other, `phone show --dns ADDRESS` names a resolver outside the tunnel, which works while the gateway is down. qmesh chooses none by itself.

**Why not by default.** The only other change is to leave the resolver's whole address out. A clinic's resolver is often its file server too, so that would send records in the clear to whoever has that address on any other Wi-Fi. Losing DNS is the smaller harm. A rule for the resolver's port 53 gives it back while the gateway is up.

**Test.** `TestAPhoneOnARoutedWiFiCanBeGivenAResolverOutsideTheTunnel` in `internal/device/gateway/phone`.
