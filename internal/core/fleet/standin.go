package fleet

import (
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

const (
	// household is the most devices of one site that are taken to share a LAN elsewhere.
	household = 4
	// journey is for how long a device must sleep to wake on another LAN with the same numbers.
	journey = 5 * time.Minute
)

// whereabouts says whether a device is at its site. One that is not says nothing, or it would hide that the site is dark.
type whereabouts struct {
	// onSite is set once the device has recognised its LAN as the site's, until it may have left.
	onSite     bool
	departures uint64
	// computers counts the site's devices that are no phones, as of the roster counted.
	computers uint32
	counted   *roster.Roster
}

func (n *Node) noteTravel(around Surroundings) {
	if around.Departures != n.departures || n.now-n.tickedAt > journey {
		n.onSite, n.departures = false, around.Departures
	}
}

// recognisesSite reports whether a LAN has a gateway of this device's site, most of its computers, or more of them than a household.
func (n *Node) recognisesSite(self *roster.Member, nearby []wire.Key) bool {
	gateway := func(key wire.Key) bool {
		m, ok := n.view.Member(key)
		return ok && m.Networks[0] == self.Networks[0] && (n.view.IsVoucher(key) || m.IsStandby())
	}
	together := 1 + n.atHome(self, nearby)
	if together == 1 {
		return false
	}
	return together > household || slices.ContainsFunc(nearby, gateway) || 2*together > n.computersOf(self.Networks[0])
}

// computersOf stops counting where a household can no longer be most of them.
func (n *Node) computersOf(home string) uint32 {
	if n.counted != n.view.Roster {
		n.computers, n.counted = 0, n.view.Roster
		for m := range n.counted.Mentioning([]byte(home)) {
			if m.Networks[0] == home && !m.Phone() && !n.view.IsVoucher(m.Key) {
				n.computers++
			}
			if n.computers == 2*household {
				break
			}
		}
	}
	return n.computers
}

// leads reports whether this device is first on its site's LAN, which it shares with others of its network, and with no gateway.
func (n *Node) leads(self *roster.Member, around Surroundings) bool {
	first := len(around.Sources) > 0 && len(lists.Among(around.Sources, around.Nearby)) == 0
	return n.onSite && first && n.atHome(self, around.Nearby) > 0
}
