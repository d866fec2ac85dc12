package overlay

import (
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/timing"
)

// Checks show only who is barred or suspended. Signatures and withdrawals that have yet to add up need links, and with the hubs gone
// a tunnel may be all that joins two sites. So a device that stays out of touch links to its partners off site, a few at a time.

// bridging is where a device stands in its round of those.
type bridging struct {
	last   wire.Key
	nextAt time.Duration
}

// bridge takes on the next partner, if it is time.
func (n *Node) bridge() {
	b := &n.bridging
	if n.Unheard(n.now) < timing.Pass || n.now < b.nextAt {
		return
	}
	agreed := n.agreement() // the rest are dead, or their difference calls for a link anyway
	far := lists.Filter(n.partners, func(key wire.Key) bool { return agreed[key] && !n.near(key) && !n.isHub[key] })
	if len(far) == 0 {
		return
	}
	next := slices.IndexFunc(far, func(key wire.Key) bool { return key.Compare(b.last) > 0 })
	b.last, b.nextAt = far[max(next, 0)], n.now+timing.FirstPass
	n.peer(b.last).bridgeUntil = n.now + timing.Pass
	n.rechoose()
}

// takeBridges comes after every other choice.
func (n *Node) takeBridges() {
	for _, p := range n.peers {
		p.bridge = n.now < p.bridgeUntil && p.role < guest && !n.view.IsBarred(p.key)
		if p.bridge {
			n.take(guest, []wire.Key{p.key}, 1)
		}
	}
}
