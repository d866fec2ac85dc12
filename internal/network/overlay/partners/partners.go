// Package partners gets an order across every tunnel that is in use, whatever either end believes about the hubs.
//
// Each end checks the other, in rounds, until they are seen to have barred the same keys, and again once it has barred more. Whoever
// holds an order thus offers it to every partner, and tunnels cost nothing while there is none. A check that agrees leaves no peer behind.
package partners

import (
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/hubs"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/place"
	"qmesh/internal/network/timing"
)

// A device may check LeastChecks partners in a second, however few it has. With news that the links
// are seen not to have spread, it checks MostChecks, until it has been once round them.
const LeastChecks, MostChecks = 8, 200

// Footing says whether the device hears from the main part of the mesh, as footing.Judge does.
type Footing interface {
	InTouch() bool
	Unheard(now time.Duration) time.Duration
}

// Needs is what Rounds needs of the other parts.
type Needs struct {
	Footing
	// Agreed returns the keys that have shown this device's digest.
	Agreed func() map[wire.Key]bool
	Poll   datagram.Poll
	// Offer sends a partner the newest order.
	Offer func(to wire.Key)
	// Bridge links to a partner for a time.
	Bridge func(p *peers.Peer, lasts time.Duration)
}

// Rounds is how a device stands to the other ends of its tunnels.
type Rounds struct {
	ev    *event.Context
	peers *peers.Table
	hubs  *hubs.List
	site  *place.Site
	needs Needs

	// partners is in key order. round holds those whose turn is still to come, and the next may begin at roundAt.
	partners, round []wire.Key
	roundAt         time.Duration
	// untold counts the turns that it takes to get once round since the newest order.
	untold int
	// ahead counts the checks by which haste has outrun the usual pace. It may do so by one round, however many orders come.
	ahead int
	// cameByTunnel is set if the newest order did.
	cameByTunnel bool
	flood        flood
	// bridged is the last partner that was linked to, and the next may be at bridgeAt.
	bridged  wire.Key
	bridgeAt time.Duration
}

// New returns the rounds of a device that has no tunnels.
func New(ev *event.Context, table *peers.Table, list *hubs.List, site *place.Site, needs Needs) *Rounds {
	return &Rounds{ev: ev, peers: table, hubs: list, site: site, needs: needs, bridged: ev.View.Self} // so that not all bridge to the same partner first
}

// Has reports whether a key is a partner's.
func (r *Rounds) Has(key wire.Key) bool { return event.Among(r.partners, key) }

// HasOnly reports whether a peer is only a partner, and so is asked by the tunnel's route, which may cross relays.
func (r *Rounds) HasOnly(p *peers.Peer) bool {
	return p.Role != peers.Source && !r.hubs.Has(p.Key) && r.Has(p.Key)
}

// OrderCame follows a new order.
func (r *Rounds) OrderCame(from wire.Key) {
	sender := r.peers.Find(from)
	byLinks := r.hubs.Has(from) || sender != nil && r.peers.Neighbour(sender)
	r.untold, r.cameByTunnel, r.flood.wanted = len(r.partners), r.Has(from) && !byLinks, true
	r.FloodIfDue()
}

// Consult takes the partners, the most lately heard first, and makes one second's checks.
func (r *Rounds) Consult(partners []wire.Key) {
	r.partners, r.flood.all = slices.SortedFunc(slices.Values(partners), wire.Key.Compare), partners
	r.bridge()
	r.resumeFlood()
	flooded := r.flood.sent // and count as this second's turns
	r.flood.sent = 0
	agreed := r.needs.Agreed()
	turns := max(LeastChecks, len(partners)/int(r.roundLength()/time.Second)+1)
	r.ahead = max(0, r.ahead-turns)
	switch {
	case r.untold > 0 && r.linksFailed():
		r.hasten(agreed, max(turns, min(MostChecks, len(partners)-r.ahead))-flooded)
		r.ahead += flooded
	case len(r.round) == 0: // its first turn waits, so that the links have a second's start
		r.beginRound(agreed)
	default:
		for turns -= flooded; turns > 0 && len(r.round) > 0; {
			turns -= r.takeTurn(agreed)
		}
	}
}

// hasten goes on from where the round stands, so that a run of orders starves no partner.
func (r *Rounds) hasten(agreed map[wire.Key]bool, turns int) {
	for min(turns, r.untold, len(r.partners)) > 0 {
		if len(r.round) == 0 {
			r.fillRound()
		}
		sent := r.takeTurn(agreed)
		turns, r.ahead = turns-sent, r.ahead+sent
	}
}

// takeTurn checks the next partner unless it agrees, and returns how many checks that took.
func (r *Rounds) takeTurn(agreed map[wire.Key]bool) int {
	key := r.round[0]
	r.round, r.untold = r.round[1:], max(0, r.untold-1)
	if agreed[key] {
		return 0
	}
	if p := r.peers.Find(key); p == nil || !r.peers.InReserve(p) {
		r.needs.Poll(key, datagram.Routed)
	} else if p.Due() == pace.Never { // the whole site may have tunnels to it
		r.peers.Recheck(p, r.ev.Now+time.Duration(r.ev.Rand.Int64N(int64(min(r.site.ReserveCheck(), timing.Consult)))))
	}
	return 1
}

// linksFailed reports whether the tunnels may be all that can spread an order, which may then have several to cross.
func (r *Rounds) linksFailed() bool { return !r.needs.InTouch() || r.cameByTunnel }

// roundLength is short enough for one tunnel whatever this device believes.
func (r *Rounds) roundLength() time.Duration {
	if r.linksFailed() {
		return timing.Consult / 2
	}
	return timing.Consult
}

// beginRound starts a round if it is time, and some partner does not agree.
func (r *Rounds) beginRound(agreed map[wire.Key]bool) {
	if r.round = nil; len(r.partners) == 0 || r.ev.Now < r.roundAt {
		return
	}
	if !r.needs.InTouch() { // in case one does not count the tunnel as in use, and so tells nothing
		key := r.partners[r.ev.Rand.IntN(len(r.partners))]
		if p := r.peers.Find(key); p == nil || !p.Bridge { // which is checked anyway
			delete(agreed, key)
		}
	}
	if slices.ContainsFunc(r.partners, func(key wire.Key) bool { return !agreed[key] }) {
		r.fillRound()
	}
}

// fillRound starts after this device's own key, so that not all ask the same partner first.
func (r *Rounds) fillRound() {
	i, _ := slices.BinarySearchFunc(r.partners, r.ev.View.Self, wire.Key.Compare)
	r.round, r.roundAt = slices.Concat(r.partners[i:], r.partners[:i]), r.ev.Now+timing.FirstPass
}

// bridge links to the next partner off site, if it is time and this device has long been out of touch. Checks show only who is barred or
// suspended. Signatures and withdrawals that have yet to add up need links, and with the hubs gone a tunnel may be all that joins two sites.
func (r *Rounds) bridge() {
	if r.needs.Unheard(r.ev.Now) < timing.Pass || r.ev.Now < r.bridgeAt {
		return
	}
	agreed := r.needs.Agreed() // the rest are dead, or their difference calls for a link anyway
	far := lists.Filter(r.partners, func(key wire.Key) bool { return agreed[key] && !r.ev.Near(key) && !r.hubs.Has(key) })
	if len(far) == 0 {
		return
	}
	next := slices.IndexFunc(far, func(key wire.Key) bool { return key.Compare(r.bridged) > 0 })
	r.bridged, r.bridgeAt = far[max(next, 0)], r.ev.Now+timing.FirstPass
	r.needs.Bridge(r.peers.Get(r.bridged), timing.Pass)
}
