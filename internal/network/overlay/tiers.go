package overlay

import (
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/network/timing"
)

// A large site forms tiers by key order, so that no device has more followers as the site grows.
//
//	gateway <-- tier 0 <-- tier 1 <-- tier 2 <-- tier 3 <-- ...
//	            8 devices  32         128        512
//
// Each device below tier 0 takes M sources in the tier above, and keeps its gateway on standby. It
// follows the gateway instead if too few devices above it answer.

const (
	topTier, fanOut = 8, 4
	// mostTried is how many devices of each tier are candidates for one device's sources.
	mostTried = 32
	// A gateway sends each order to the first mostTold of its LAN. A device counts on that if it has at most allTold neighbours.
	mostTold, allTold = 168, 128
)

// tiers is a device's place among them.
type tiers struct {
	// tier is 0 if the device follows its gateway, or would if it had one.
	tier int
	// gateway is the one that it follows or keeps on standby, or nil.
	gateway *peer
	// above holds its sources in the tiers above.
	above []*peer
	// noGateway is set if no gateway answers tier 0.
	noGateway bool
}

// rankLower orders the neighbours with lower keys, which come sorted: the tier above first, then the tiers above that, then this device's own.
func (n *Node) rankLower(lower []wire.Key) {
	some := func(keys []wire.Key) []wire.Key { return n.shuffled(n.view.Self, keys)[:min(len(keys), mostTried)] }
	for size := topTier; len(lower) >= size; size *= fanOut {
		n.upper, lower = append(some(lower[:size]), n.upper...), lower[size:]
		n.tierByKey++
	}
	n.lower = slices.Concat(n.upper, some(lower))
}

// takeGateway finds the device's tier, and gives its gateway the role that goes with that.
func (n *Node) takeGateway() {
	wasMissing, r := n.noGateway, source
	if n.above = n.findAbove(); n.above != nil {
		n.tier, r = n.tierByKey, standby
		// One stolen neighbour can neither hide the gateway nor keep a dead one in use.
		n.noGateway = 2*count(n.above, func(p *peer) bool { return p.noGateway }) > len(n.above)
	}
	for _, key := range n.gateways {
		p := n.peer(key)
		if r == standby && wasMissing && !n.noGateway {
			p.silent, p.tries = false, 0
		}
		p.role, p.best = passedOver, key == n.gateways[0]
		if !p.silent && (r == source || !n.noGateway) {
			p.role, n.gateway = r, p
			break
		}
	}
	if r == source {
		if n.noGateway = n.gateway == nil; n.gateway != nil {
			n.gateway.linkable, n.sources = true, append(n.sources, n.gateway)
		}
	}
	n.unannounced = n.unannounced || n.noGateway != wasMissing && n.neighbours >= topTier
}

// findAbove returns M devices in the tiers above that will pass everything on, or nil if there are not so many.
func (n *Node) findAbove() (above []*peer) {
	if n.around.OwnWayOut || n.around.LANs != nil {
		return nil
	}
	for i, key := range n.upper {
		if p := n.peer(key); !p.silent {
			above = append(above, p)
		}
		if len(above) < n.m() {
			continue
		}
		// A LAN remembers its dead, so after two rounds of silence the search may be long.
		if i >= 3*n.m()-1 && !slices.ContainsFunc(above, (*peer).answering) {
			return nil
		}
		return above
	}
	return nil
}

// takeTiers notes what an answer says of them.
func (n *Node) takeTiers(p *peer, m Message) {
	noGateway, older := m.Flags&NoGateway != 0, m.Format < roster.MaxFormat
	if told := m.Digest != 0; told && (noGateway != p.noGateway || older != p.older) {
		p.noGateway, p.older = noGateway, older
		n.rechoose()
	}
}

// spares reports whether a peer is a gateway that this device leaves to tier 0.
func (n *Node) spares(p *peer) bool {
	return n.tier > 0 && p.role < guest && slices.Contains(n.gateways, p.key)
}

// standbyCheck is how often such a gateway is asked.
func (n *Node) standbyCheck() time.Duration {
	return max(timing.IdleCheck, time.Duration(n.neighbours)*timing.Standby)
}

// standbyAnswers reports whether the gateway on standby has been heard since each of the sources began to owe an answer.
func (n *Node) standbyAnswers() bool {
	if n.tier == 0 || n.gateway == nil {
		return false
	}
	return lists.Every(n.sources, func(p *peer) bool { return p.owedSince < n.gateway.heard })
}

// keysAbove is Links.Above.
func (n *Node) keysAbove() []wire.Key {
	if g := n.gateway; n.tier == 0 && n.neighbours >= topTier && g != nil {
		return keysOf([]*peer{g}, (*peer).answering)
	}
	return keysOf(n.above, (*peer).answering)
}

// beyondFollowers lists the devices of its LAN to which a gateway sends a new order, whether or not they follow it.
// If the order removes one of them it goes to all, since it may have removed every source that some device has.
func (n *Node) beyondFollowers() []wire.Key {
	switch {
	case !n.voucher || n.neighbours <= topTier:
		return nil
	case lists.Every(n.site, n.view.Known):
		return n.site[:min(len(n.site), mostTold)]
	}
	n.replan()
	return n.site
}
