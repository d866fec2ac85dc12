package choice

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/overlay/hubs"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/place"
	"qmesh/internal/network/timing"
)

// A share says which hubs a site's borders link to between them: so many links, after the first few of an order.
type share struct {
	order       []wire.Key
	skip, links int
}

// border decides whether a device that is no voucher links its site to the hubs, and to which.
type border struct {
	picker
	hubs   *hubs.List
	review *place.Review

	// standInAt is when it stops waiting to hear of a border, or 0. standsIn is set while it is one, and has been answered by a hub.
	standInAt time.Duration
	standsIn  bool
	// Until a hub's staleUntil, a neighbour that names it may just not have heard that it is back.
	staleUntil *column.Column[time.Duration]
}

func (b *border) choose(s share, lost bool) {
	standInAt := b.standInAt
	b.standInAt = 0
	switch {
	case b.ev.Around.OwnWayOut:
		b.takeHubs(s.order, b.ev.M()+1)
	case b.place.Rank == s.links && !b.mustStandIn(standInAt, lost):
		b.place.Border = false
	case !b.ev.Due(b.ev.MovedAt + timing.Meet):
		b.review.Postpone()
	default:
		b.takeShare(s)
		b.takeSpare(s)
	}
	if b.contradicted() { // of M hubs one is honest
		b.takeHubs(s.order, b.ev.M())
	}
}

// noteAnswer follows the choice of the usual sources.
func (b *border) noteAnswer() {
	b.standsIn = b.place.Border && (b.standsIn || slices.ContainsFunc(b.place.Far, (*peers.Peer).Answering))
}

// mustStandIn reports whether a device with enough lower neighbours has to be a border all the same. Tunnels enter and leave by
// a border that it can hear, and on a LAN with no broadcasts or with client isolation there may be none.
// was is standInAt at the last choice.
func (b *border) mustStandIn(was time.Duration, lost bool) bool {
	if b.place.Gateway != nil || b.hearsOfBorder() || !b.expectsBorder(lost) {
		return false
	}
	b.standInAt = cmp.Or(was, b.ev.Now+timing.IdleCheck)
	return b.standsIn || b.standInAt <= b.ev.Now
}

// hearsOfBorder reports whether a lower neighbour says that it is one, and has not fallen silent.
func (b *border) hearsOfBorder() bool {
	return slices.ContainsFunc(b.ev.Around.Borders, func(key wire.Key) bool {
		if p := b.peers.Find(key); p != nil && p.Silent() {
			return false
		}
		return key.Compare(b.ev.View.Self) < 0 && b.ev.View.Known(key)
	})
}

// expectsBorder reports whether the site could have one. That takes a hub to link to, and a
// lost site is taken to have none, unless one has answered this device as it stood in.
func (b *border) expectsBorder(lost bool) bool {
	return len(b.ev.Around.Hubs) > 0 && (!lost || b.standsIn)
}

// takeShare takes a border's part of its site's links. Each has a place of its own in the site's order, so that they
// lead to different hubs. One that has had to leave its place may have met another's, so it takes enough by itself.
func (b *border) takeShare(s share) {
	at := b.place
	// Where the borders or the hubs are few, the shares overlap, so that without any one border the rest lack only one hub.
	count := max(1, s.links-at.Rank-peers.Count(b.peers.All(), b.isHigherNeighbour))
	if len(s.order) < s.links {
		count++
	}
	for turn := range min(count, len(s.order)) {
		i := (s.skip + at.Rank + turn) % len(s.order)
		b.takeHubs(s.order[i:i+1], 1)
	}
	if !at.Lacking {
		return
	}
	at.Lacking = false
	b.takeHubs(b.ranked(b.ev.View.Self, s.order), max(count, min(s.links, b.ev.M())))
	for _, hub := range b.hubs.Others() {
		if hub.Role == peers.Source {
			hub.Best = false
		}
		hub.Best = hub.Best || b.peers.Lately(hub)
	}
}

// takeSpare gives each border of a far site that has no gateway a second hub, with no link. Such a site has few hubs, and takes seconds to find others.
func (b *border) takeSpare(s share) {
	at := b.place
	if needed := b.peers.IsFar() && at.Gateway == nil && len(at.Members) > 0; !needed {
		return
	}
	had := len(at.Far)
	b.takeFar(s.order[min(s.links+at.Rank, len(s.order)):], 1)
	for _, hub := range at.Far[had:] {
		hub.Linkable = false
	}
}

// isHigherNeighbour reports whether a peer follows this device on the LAN, and comes after it among the possible borders.
func (b *border) isHigherNeighbour(p *peers.Peer) bool {
	return p.Key.Compare(b.ev.View.Self) > 0 && b.peers.FollowsOnLAN(p) && !b.ev.View.IsVoucher(p.Key)
}

// contradicted reports whether this is a border whose own few hubs may all be lying: they answer, and leave out a silent
// hub that another border names. Its site looks for that hub only if most of the borders name it.
func (b *border) contradicted() (omitted bool) {
	far := b.place.Far
	if few := len(far) > 0 && len(far) < b.ev.M(); !few || !lists.Every(far, b.peers.Lately) {
		return false
	}
	// One that lacks hubs names them on its own word, and has warned this device.
	borders := lists.Filter(b.peers.All(), func(p *peers.Peer) bool { return b.ev.Near(p.Key) && !b.hubs.Has(p.Key) && !p.Said.Lacking })
	ours, theirs := b.peers.NamedBy(far), b.peers.NamedBy(borders)
	for _, hub := range b.hubs.Others() {
		if b.hubs.In(ours, hub) {
			*b.staleUntil.Edit(hub.Slot) = b.ev.Now + timing.Idle
		}
		if b.hubs.In(theirs, hub) && b.ev.Now > *b.staleUntil.Read(hub.Slot) {
			omitted = true
		}
	}
	return omitted
}
