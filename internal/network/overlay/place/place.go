// Package place describes where a device stands among the others. Package choice works that out, and the
// other parts of the overlay only read it, or ask for it to be worked out again.
package place

import (
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/timing"
)

// A large site forms tiers by key order. The first has TopTier devices, and each is FanOut times the one above.
const TopTier, FanOut = 8, 4

// A Site is a device's LAN. It depends on the view and the surroundings, and not on who answers.
type Site struct {
	// Voucher is set if this device is one.
	Voucher bool
	// Gateways are the other vouchers on the LAN, and Lower some other members here with lower keys. Each is in an order of this device's own.
	Gateways, Lower []wire.Key
	// Members lists, in key order, the others on the LAN that are no vouchers.
	Members []wire.Key
}

// IsGateway reports whether a key is among Gateways.
func (s *Site) IsGateway(key wire.Key) bool { return slices.Contains(s.Gateways, key) }

// ReserveCheck is how often a device below the top tier asks its gateway.
func (s *Site) ReserveCheck() time.Duration {
	return max(timing.IdleCheck, time.Duration(len(s.Members))*timing.ReserveCheck)
}

// A Place is whom a device turns to.
type Place struct {
	Site
	// Sources are the peers that it counts on for news, the first of them before the others. Far holds the hubs among them.
	Sources, Far []*peers.Peer
	// Lacking is set if too few hubs answer to fill Far.
	Lacking bool
	// Border is set if it is one of those that link the site to the hubs. Rank counts the neighbours before it, up to the last border.
	Border bool
	Rank   int

	// Tier is 0 if it follows its gateway, or would if it had one.
	Tier int
	// Gateway is the one that it follows or keeps in reserve, or nil.
	Gateway *peers.Peer
	// Above holds its sources in the tiers above.
	Above []*peers.Peer
	// NoGateway is set if no gateway answers tier 0.
	NoGateway bool
}

// First returns the source that a busy device checks, or nil.
func (p *Place) First() *peers.Peer {
	if len(p.Sources) == 0 {
		return nil
	}
	return p.Sources[0]
}

// PlainBorder reports whether the device is a border, and no voucher.
func (p *Place) PlainBorder() bool { return p.Border && !p.Voucher }

// Hubless reports whether it wants hubs, and none answers.
func (p *Place) Hubless() bool { return p.Lacking && len(p.Far) == 0 }

// LowerSources lists the neighbours that a device which is no border goes by.
func (p *Place) LowerSources(ev *event.Context) []*peers.Peer {
	return lists.Filter(p.Sources, func(s *peers.Peer) bool { return ev.Near(s.Key) && !ev.View.IsVoucher(s.Key) })
}

// AnsweringAbove lists those of the tier above that answer. For the top tier of a large site, that is its gateway.
func (p *Place) AnsweringAbove() []wire.Key {
	above := p.Above
	if topOfMany := p.Tier == 0 && len(p.Members) >= TopTier; topOfMany && p.Gateway != nil {
		above = []*peers.Peer{p.Gateway}
	}
	return peers.Keys(above, (*peers.Peer).Answering)
}
