package load

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/hubs"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/place"
	"qmesh/internal/network/timing"
)

// Reports holds what hubs have said of their load. They are believed, since a lie only keeps traffic from the liar.
type Reports struct {
	ev     *event.Context
	hubs   *hubs.List
	site   *place.Site
	review *place.Review
	own    *Uplink

	said *column.Column[report]
	// Until rumourUntil, a neighbour's word stands that some hub is congested.
	rumourUntil time.Duration
	// passesOn is set while this device tells its LAN so.
	passesOn bool
}

// A report is one hub's.
type report struct {
	congestion
	// fullUntil is set if the hub still says that it is full at leaveAt.
	leaveAt, fullUntil time.Duration
	// differs is the last argument to TakeNews.
	differs bool
}

// NewReports returns an empty set of reports. own is this device's uplink.
func NewReports(ev *event.Context, table *peers.Table, list *hubs.List, site *place.Site, review *place.Review, own *Uplink) *Reports {
	return &Reports{ev: ev, hubs: list, site: site, review: review, own: own, said: column.New(&table.Slots, report{})}
}

// Level is a hub's congestion, and 0 for any other peer.
func (r *Reports) Level(p *peers.Peer) datagram.Congestion { return r.said.Read(p.Slot).level }

// IsTight reports whether a peer is a hub that has no room for handshakes.
func (r *Reports) IsTight(p *peers.Peer) bool {
	return r.Level(p) >= datagram.Tight && r.hubs.Has(p.Key)
}

// IsLate reports whether a peer is a hub that has said that its answers may be.
func (r *Reports) IsLate(p *peers.Peer) bool {
	return r.Level(p) > 0 && r.hubs.Has(p.Key)
}

// IsStrained reports whether a hub was congested lately.
func (r *Reports) IsStrained(p *peers.Peer) bool { return r.ev.Now < r.said.Read(p.Slot).strainedUntil }

// IsRecovering reports whether a hub is best left without a new link for now. That goes on for minutes after its strain, and ends
// at another time for each caller, or all would dial it at once. It does not hold while the hub has news to give or take.
func (r *Reports) IsRecovering(p *peers.Peer) bool {
	said := r.said.Read(p.Slot)
	return r.IsStrained(p) || said.strainedUntil > 0 && !said.differs && r.ev.Now < said.strainedUntil+p.Share(timing.Linger)
}

// TakeNews notes whether a hub's answer differs from this device's log or bars.
func (r *Reports) TakeNews(p *peers.Peer, differs bool) {
	if r.said.Read(p.Slot).strainedUntil > 0 {
		r.said.Edit(p.Slot).differs = differs
	}
}

// IsFull reports whether a hub has asked this device to prefer others.
func (r *Reports) IsFull(p *peers.Peer) bool { return r.ev.Now < r.said.Read(p.Slot).fullUntil }

// Congested reports whether any hub was lately, this device included.
func (r *Reports) Congested() bool {
	return r.ev.Now < max(r.rumourUntil, r.own.congestion.strainedUntil) || slices.ContainsFunc(r.hubs.Others(), r.IsStrained)
}

// Publish returns Congested, which this device's checks on its LAN then repeat, and the bytes a second that each congested hub has room for.
func (r *Reports) Publish() (congested bool, budgets map[wire.Key]int) {
	r.passesOn, budgets = r.Congested(), map[wire.Key]int{}
	for _, hub := range r.hubs.Others() {
		if level := r.Level(hub); level > 0 {
			budgets[hub.Key] = level.Budget()
		}
	}
	if own := r.own.Budget(); own > 0 {
		budgets[r.ev.View.Self] = own
	}
	return r.passesOn, budgets
}

// LevelFor is the congestion that a check tells a peer of.
func (r *Reports) LevelFor(to wire.Key) datagram.Congestion {
	if r.passesOn && r.ev.Near(to) {
		return 1
	}
	return r.own.Level()
}

// TakeLevel takes a check's congestion. On a LAN any level only passes on that some hub is congested, and only downwards.
func (r *Reports) TakeLevel(p *peers.Peer, level datagram.Congestion) {
	switch {
	case r.hubs.HasOffSite(p.Key):
		r.setLevel(p, level, 3*EaseAfter)
	case level > 0 && r.isAbove(p.Key):
		if !r.passesOn {
			r.review.Rechoose()
		}
		r.rumourUntil = r.ev.Now + timing.Idle
	}
}

// isAbove reports whether a key is a neighbour's, and nearer the hubs than this device.
func (r *Reports) isAbove(key wire.Key) bool {
	if r.site.Voucher || !r.ev.Near(key) {
		return false
	}
	return r.ev.View.IsVoucher(key) || key.Compare(r.ev.View.Self) < 0
}

func (r *Reports) setLevel(hub *peers.Peer, level datagram.Congestion, lasts time.Duration) {
	if level == 0 && r.Level(hub) == 0 {
		return
	}
	if r.said.Edit(hub.Slot).set(r.ev.Now, level, lasts) {
		r.review.Rechoose()
	}
}

// Moved forgets the levels, since this device may no longer reach the hubs that named them.
func (r *Reports) Moved() {
	for _, hub := range r.hubs.Others() {
		r.setLevel(hub, 0, 0)
	}
}

// Tend lets the levels age.
func (r *Reports) Tend() {
	for _, hub := range r.hubs.Others() {
		if said := r.said.Read(hub.Slot); said.level > 0 && r.ev.Due(said.easeAt) {
			r.setLevel(hub, said.level-1, 2*EaseAfter)
		}
	}
}

// TakeFull takes an answer's word on whether this device should prefer other hubs.
func (r *Reports) TakeFull(p *peers.Peer, full bool) {
	if !full || !r.hubs.Has(p.Key) {
		if r.said.Read(p.Slot).leaveAt != 0 {
			r.said.Edit(p.Slot).leaveAt = 0
		}
		return
	}
	// A hub is often full because all have just started, and moving would add to that.
	said := r.said.Edit(p.Slot)
	if said.leaveAt = cmp.Or(said.leaveAt, r.ev.Now+timing.Forget/2+p.Share(timing.Forget)); r.ev.Now < said.leaveAt {
		return
	}
	if !r.IsFull(p) {
		r.review.Replan()
	}
	said.fullUntil = r.ev.Now + timing.MemberIdle
}
