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

// Transients holds the peers that are linked to for a while, for the sake of what they or this device may lack.
type Transients struct {
	picker
	review *place.Review

	stays *column.Column[stay]
	// formerHubs says since when each has been one, or holds pace.Never once it has been visited.
	formerHubs map[wire.Key]time.Duration
}

// A stay says until when a peer is wanted for a visit, and as a bridge.
type stay struct{ visitUntil, bridgeUntil time.Duration }

func newTransients(k picker, review *place.Review) *Transients {
	return &Transients{picker: k, review: review, stays: column.New(&k.peers.Slots, stay{event.LongAgo, event.LongAgo}), formerHubs: map[wire.Key]time.Duration{}}
}

// Visit links to a peer for a time, as the user or a lasting difference calls for.
func (t *Transients) Visit(p *peers.Peer, lasts time.Duration) {
	t.stays.Edit(p.Slot).visitUntil = t.ev.Now + lasts
	p.Use(t.ev.Now + lasts)
	t.review.Rechoose()
}

// VisitEnds is when a peer's last visit ended or will, or event.LongAgo.
func (t *Transients) VisitEnds(p *peers.Peer) time.Duration { return t.stays.Read(p.Slot).visitUntil }

// Bridge links for a time to the other end of a tunnel. The routes and the replica do not count on it.
func (t *Transients) Bridge(p *peers.Peer, lasts time.Duration) {
	t.stays.Edit(p.Slot).bridgeUntil = t.ev.Now + lasts
	p.Use(t.ev.Now + lasts)
	t.review.Rechoose()
}

// takeVisits comes after every other choice.
func (t *Transients) takeVisits() {
	for _, p := range t.peers.All() {
		stay := t.stays.Read(p.Slot)
		if t.ev.Now >= max(stay.visitUntil, stay.bridgeUntil) || t.ev.View.IsBarred(p.Key) {
			continue
		}
		if t.ev.Now < stay.visitUntil {
			t.take(peers.Transient, []wire.Key{p.Key}, 1)
		}
		if p.Bridge = t.ev.Now < stay.bridgeUntil && p.Role < peers.Transient; p.Bridge {
			t.take(peers.Transient, []wire.Key{p.Key}, 1)
		}
	}
}

// forgetSeated follows a change of view.
func (t *Transients) forgetSeated() {
	maps.DeleteFunc(t.formerHubs, func(key wire.Key, _ time.Duration) bool { return t.ev.View.IsVoucher(key) })
}

// takeFormerHubs has a voucher link to each member that used to be a hub, until one link has stood long enough to bring
// it the log. One that was cut off when it lost its seat is still a hub by its own log, and has no cause to look for the new ones.
// Borders visit those that a reseat passed over, and so does any device that may be alone in knowing where one is.
func (t *Transients) takeFormerHubs() {
	former := t.ev.Around.Unrecorded
	if t.place.Voucher || t.place.Border {
		former = t.ev.Around.FormerHubs
	}
	for _, key := range t.ev.Usable(former) {
		if _, passedOver := t.ev.View.PassedOver[key]; !passedOver && !t.place.Voucher {
			continue
		}
		if _, noted := t.formerHubs[key]; !noted {
			t.formerHubs[key] = t.ev.Now
		}
		if p := t.peers.Find(key); p != nil && t.hasVisited(p) {
			t.formerHubs[key] = pace.Never
		}
		if t.formerHubs[key] != pace.Never {
			t.take(peers.Transient, []wire.Key{key}, 1)
		}
	}
}

func (t *Transients) hasVisited(p *peers.Peer) bool {
	return p.Linked() && p.Heard()-max(p.LinkedAt(), t.formerHubs[p.Key]) > timing.Linger
}
