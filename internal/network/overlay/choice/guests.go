package choice

import (
	"maps"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/place"
	"qmesh/internal/network/timing"
)

// Guests holds the peers that are linked to for a while, for the sake of what they or this device may lack.
type Guests struct {
	picker
	review *place.Review

	stays *column.Column[stay]
	// formerHubs says since when each has been one, or holds pace.Never once it has been visited.
	formerHubs map[wire.Key]time.Duration
}

// A stay says until when a peer is wanted for a visit, and as a bridge.
type stay struct{ visitUntil, bridgeUntil time.Duration }

func newGuests(k picker, review *place.Review) *Guests {
	return &Guests{picker: k, review: review, stays: column.New(&k.peers.Slots, stay{event.LongAgo, event.LongAgo}), formerHubs: map[wire.Key]time.Duration{}}
}

// Visit links to a peer for a time, as the user or a lasting difference calls for.
func (g *Guests) Visit(p *peers.Peer, lasts time.Duration) {
	g.stays.Edit(p.Slot).visitUntil = g.ev.Now + lasts
	p.Use(g.ev.Now + lasts)
	g.review.Rechoose()
}

// VisitEnds is when a peer's last visit ended or will, or event.LongAgo.
func (g *Guests) VisitEnds(p *peers.Peer) time.Duration { return g.stays.Read(p.Slot).visitUntil }

// Bridge links for a time to the other end of a tunnel. The routes and the replica do not count on it.
func (g *Guests) Bridge(p *peers.Peer, lasts time.Duration) {
	g.stays.Edit(p.Slot).bridgeUntil = g.ev.Now + lasts
	p.Use(g.ev.Now + lasts)
	g.review.Rechoose()
}

// takeVisits comes after every other choice.
func (g *Guests) takeVisits() {
	for _, p := range g.peers.All() {
		stay := g.stays.Read(p.Slot)
		if g.ev.Now >= max(stay.visitUntil, stay.bridgeUntil) || g.ev.View.IsBarred(p.Key) {
			continue
		}
		if g.ev.Now < stay.visitUntil {
			g.take(peers.Guest, []wire.Key{p.Key}, 1)
		}
		if p.Bridge = g.ev.Now < stay.bridgeUntil && p.Role < peers.Guest; p.Bridge {
			g.take(peers.Guest, []wire.Key{p.Key}, 1)
		}
	}
}

// forgetSeated follows a change of view.
func (g *Guests) forgetSeated() {
	maps.DeleteFunc(g.formerHubs, func(key wire.Key, _ time.Duration) bool { return g.ev.View.IsVoucher(key) })
}

// takeFormerHubs has a voucher link to each member that used to be a hub, until one link has stood long enough to bring
// it the log. One that was cut off when it lost its seat is still a hub by its own log, and has no cause to look for the new ones.
// Borders visit those that a reseat passed over, and so does any device that may be alone in knowing where one is.
func (g *Guests) takeFormerHubs() {
	former := g.ev.Around.Unrecorded
	if g.place.Voucher || g.place.Border {
		former = g.ev.Around.FormerHubs
	}
	for _, key := range g.ev.Usable(former) {
		if _, passedOver := g.ev.View.PassedOver[key]; !passedOver && !g.place.Voucher {
			continue
		}
		if _, noted := g.formerHubs[key]; !noted {
			g.formerHubs[key] = g.ev.Now
		}
		if p := g.peers.Find(key); p != nil && g.hasVisited(p) {
			g.formerHubs[key] = pace.Never
		}
		if g.formerHubs[key] != pace.Never {
			g.take(peers.Guest, []wire.Key{key}, 1)
		}
	}
}

func (g *Guests) hasVisited(p *peers.Peer) bool {
	return p.Linked() && p.Heard()-max(p.LinkedAt(), g.formerHubs[p.Key]) > timing.Linger
}
