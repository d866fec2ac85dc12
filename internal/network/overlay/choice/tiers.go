package choice

import (
	"slices"

	"qmesh/internal/network/overlay/peers"
)

// A large site forms tiers by key order, so that no device has more followers as the site grows.
//
//	gateway <-- tier 0 <-- tier 1 <-- tier 2 <-- tier 3 <-- ...
//	            8 devices  32         128        512
//
// Each device below tier 0 takes M sources in the tier above, and keeps its gateway in reserve. It
// follows the gateway instead if too few devices above it answer.

// takeGateway finds the device's tier, and gives its gateway the role that goes with that.
func (c *Chooser) takeGateway() {
	at := c.place
	if at.Above = c.findAbove(); at.Above == nil {
		at.Gateway = c.firstGateway(peers.Source, func(p *peers.Peer) bool { return !p.Silent() })
		if at.NoGateway = at.Gateway == nil; at.Gateway != nil {
			at.Gateway.Linkable, at.Sources = true, append(at.Sources, at.Gateway)
		}
		return
	}
	// One stolen neighbour can neither hide the gateway nor keep a dead one in use.
	wasMissing := at.NoGateway
	at.Tier, at.NoGateway = c.plan.tier, peers.Most(at.Above, func(p *peers.Peer) bool { return p.Said.NoGateway })
	at.Gateway = c.firstGateway(peers.Reserve, func(p *peers.Peer) bool {
		if wasMissing && !at.NoGateway {
			p.Pardon()
		}
		return !p.Silent() && !at.NoGateway
	})
}

// firstGateway gives a role to the first gateway that will do, and passes over those before it. It may return nil.
func (c *Chooser) firstGateway(r peers.Role, willDo func(*peers.Peer) bool) *peers.Peer {
	for i, key := range c.place.Gateways {
		p := c.peers.Get(key)
		if p.Role, p.Best = peers.PassedOver, i == 0; willDo(p) {
			p.Role = r
			return p
		}
	}
	return nil
}

// findAbove returns M devices in the tiers above that will pass everything on, or nil if there are not so many.
func (c *Chooser) findAbove() (above []*peers.Peer) {
	if c.ev.Around.OwnWayOut || c.ev.Around.LANs != nil {
		return nil
	}
	for i, key := range c.plan.upper {
		if p := c.peers.Get(key); !p.Silent() {
			above = append(above, p)
		}
		if len(above) < c.ev.M() {
			continue
		}
		// A LAN remembers its dead, so after two rounds of silence the search may be long.
		if i >= 3*c.ev.M()-1 && !slices.ContainsFunc(above, (*peers.Peer).Answering) {
			return nil
		}
		return above
	}
	return nil
}

// setReserves tells the table which gateways this device leaves to tier 0.
func (c *Chooser) setReserves() {
	if c.place.Tier > 0 {
		c.peers.SetReserves(c.place.Gateways, c.place.ReserveCheck())
	} else {
		c.peers.SetReserves(nil, 0)
	}
}
