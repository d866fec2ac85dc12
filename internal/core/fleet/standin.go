package fleet

import (
	"net/netip"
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
	// siteAddress is the device's own, on the LAN where it last met its site's gateway or most of its computers.
	siteAddress netip.Addr
	// census is of the roster counted.
	census  census
	counted *roster.Roster
}

// A census counts a site's vouchers, and its other devices that are no phones.
type census struct{ vouchers, computers uint32 }

func (n *Node) noteTravel(around Surroundings) {
	if around.Departures != n.departures || n.now-n.tickedAt > journey {
		n.onSite, n.departures = false, around.Departures
	}
}

// recognisesSite reports whether a LAN has a gateway of this device's site or most of its computers. Any number of
// them can be at a course, so more than a household counts only where it met those before, or if the site has no gateway to go by.
func (n *Node) recognisesSite(self *roster.Member, around Surroundings) bool {
	gateway := func(key wire.Key) bool {
		m, ok := n.view.Member(key)
		return ok && m.Networks[0] == self.Networks[0] && (n.view.IsVoucher(key) || m.IsStandby())
	}
	together := 1 + n.atHome(self, around.Nearby)
	if together == 1 {
		return false
	}
	if slices.ContainsFunc(around.Nearby, gateway) || 2*together > n.censusOf(self).computers {
		n.siteAddress = around.Address
		return true
	}
	familiar := around.Address.IsValid() && around.Address == n.siteAddress
	return together > household && (familiar || n.censusOf(self).vouchers == 0)
}

func (n *Node) censusOf(self *roster.Member) census {
	if home := self.Networks[0]; n.counted != n.view.Roster {
		n.census, n.counted = census{}, n.view.Roster
		for m := range n.counted.Mentioning([]byte(home)) {
			switch {
			case m.Networks[0] != home || m.Phone():
			case n.view.IsVoucher(m.Key):
				n.census.vouchers++
			default:
				n.census.computers++
			}
		}
	}
	return n.census
}

// leads reports whether this device is first on its site's LAN, which it shares with others of its network, and with no gateway.
func (n *Node) leads(self *roster.Member, around Surroundings) bool {
	first := len(around.Sources) > 0 && len(lists.Among(around.Sources, around.Nearby)) == 0
	return n.onSite && first && n.atHome(self, around.Nearby) > 0
}
