package orders

import (
	"time"

	"qmesh/internal/network/overlay/hubs"
	"qmesh/internal/network/overlay/peers"
)

// A list that no datagram holds reaches each of a hub's callers over some link, and that may take all the hub's uplink for seconds.
// A caller that lacks the list cannot show that it has the order, so it would be sent every turn's copy, and a repair. Those
// would take half as much again, and a theft's order would be dropped among them. So a busy hub first tells only the callers that link to it.

const (
	// listTime is how long the others are left to their own links. One whose hub lies or is dead waits that much longer.
	listTime = 2 * time.Second
	// A hub with no more than manyPeers has room for every copy.
	manyPeers = 128
)

// leavesToLinks reports whether this device sends a peer no copy of an order yet.
func (h *Held) leavesToLinks(o *order, p *peers.Peer, table *peers.Table, list *hubs.List) bool {
	switch {
	case !o.awaitsLink(), h.ev.Now >= o.at+listTime, p.Linked():
		return false
	}
	return list.HasSelf() && len(table.All()) > manyPeers && !list.Has(p.Key) && !h.ev.Near(p.Key)
}
