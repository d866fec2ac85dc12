package lease

import "qmesh/internal/wire"

// Surroundings is what the network layer says of a device's place in the mesh. It is all
// hearsay: it decides whom to ask, and never what to believe.
type Surroundings struct {
	// Sources lists the peers that the device turns to and that are answering, best first: its
	// LAN's gateway, then its hubs, then neighbours on the LAN with lower keys.
	Sources []wire.Key
	// Nearby lists the devices heard on its LAN, sorted.
	Nearby []wire.Key
	// Hubs lists the reachable vouchers that are not known to be silent, sorted. The device may be one.
	Hubs []wire.Key
}
