// Package liveness decides when each peer is asked whether it is there, and when it is given up on.
//
// A check is one datagram and its answer, and needs no link. It shows that a peer is there, whether
// it can count on hearing of orders, and whether the two have barred the same keys.
package liveness

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/hubs"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/place"
	"qmesh/internal/network/timing"
)

// Orders says which peers may lack an order.
type Orders interface {
	// Chases reports whether a peer has lately shown that it lacks one, and Differs whether its last answer had another digest.
	Chases(*peers.Peer) bool
	Differs(*peers.Peer) bool
	// MayHaveMissed reports whether a silent caller has yet to show that it holds a new one.
	MayHaveMissed(*peers.Peer) bool
}

// Load says which hubs have said that they are late. Those are asked less often, and given up on only after timing.Unacked.
type Load interface {
	IsLate(*peers.Peer) bool
}

// A Monitor holds the schedule of checks, but for those that look for hubs.
type Monitor struct {
	ev     *event.Context
	peers  *peers.Table
	hubs   *hubs.List
	place  *place.Place
	orders Orders
	load   Load

	// busyUntil is when checks go back to the idle pace.
	busyUntil time.Duration
	// orderAt is when the newest order came.
	orderAt time.Duration
}

// New returns the Monitor of an idle device.
func New(ev *event.Context, table *peers.Table, list *hubs.List, at *place.Place, orders Orders, load Load) *Monitor {
	return &Monitor{ev: ev, peers: table, hubs: list, place: at, orders: orders, load: load, orderAt: event.LongAgo}
}

// OrderCame follows a new order.
func (m *Monitor) OrderCame() { m.orderAt = m.ev.Now }

// Hurry says that this device is carrying tunnel traffic, or checks for one that is.
func (m *Monitor) Hurry() {
	if !m.Busy() {
		m.ev.Wake(m.ev.Now)
	}
	m.busyUntil = m.ev.Now + timing.BusyFor
}

// Busy reports whether it has lately been hurried.
func (m *Monitor) Busy() bool { return m.ev.Now < m.busyUntil }

// Listen reports whether a peer has just fallen silent. When a source is only slow, the others are asked too.
func (m *Monitor) Listen(p *peers.Peer) (fellSilent bool) {
	if !p.Owing() {
		return false
	}
	if p.Role == peers.Source && m.peers.Owes(p, 1) {
		for _, other := range m.place.Sources {
			if other.AskedAt() < p.OwedSince() {
				m.peers.Prompt(other)
			}
		}
	}
	if !m.peers.Owes(p, peers.SilentAfter) || m.load.IsLate(p) && !m.ev.Due(p.OwedSince()+timing.Unacked) {
		return false
	}
	p.GiveUp()
	return true
}

// NextAsk is when a peer is next to be asked, or pace.Never.
func (m *Monitor) NextAsk(p *peers.Peer) time.Duration {
	at := pace.Never
	switch {
	case p.Owing() && m.insistsOn(p) && m.load.IsLate(p):
		at = p.AskedAt() + max(m.peers.Timeout(p), timing.Queued)
	case p.Owing() && m.insistsOn(p):
		at = p.AskedAt() + m.peers.Timeout(p)
	case p.Role != peers.Unwanted:
		at = p.AskedAt() + m.pause(p)
	case m.sharesLinksWith(p): // a border must take on the share of one that has gone
		at = max(p.LastSign(), p.AskedAt()) + timing.IdleCheck + timing.Round
	case p.Silent():
		if m.orders.MayHaveMissed(p) {
			at = p.AskedAt() + max(m.peers.Timeout(p), timing.Round, (p.AskedAt()-p.OwedSince())/4)
		}
	case p.Link() == peers.Outbound: // it stands in for a link that is yet to be made
		at = max(p.LastSign(), p.AskedAt()) + timing.IdleCheck
	case p.Linked(): // the other end minds this link
		at = max(p.LastSign(), p.AskedAt()) + timing.Idle
	}
	if at = min(at, p.Due()); m.ev.Now < p.HeldUntil() {
		return max(at, p.HeldUntil())
	}
	return at
}

// pause is the time between two asks of a peer that has a role.
func (m *Monitor) pause(p *peers.Peer) time.Duration {
	switch {
	case m.peers.InReserve(p): // at a phase of its own, since a whole site may have started at once
		every := m.place.ReserveCheck()
		return every - (p.AskedAt()+time.Duration(p.Salt)*time.Millisecond)%every
	case p.Role == peers.PassedOver && m.hubs.HasOffSite(p.Key): // the search finds it sooner, if it is needed
		return timing.Upgrade
	case p.Role == peers.PassedOver:
		return min(max((m.ev.Now-p.OwedSince())/4, time.Second), timing.IdleCheck)
	case m.Busy() && m.isFirstAlive(p):
		return timing.BusyCheck
	case !m.hubs.HasSelf() && slices.Contains(m.place.Far, p):
		return min(m.hubsPause(p), m.bordersPause(p))
	}
	return timing.IdleCheck
}

// hubsPause spreads the checks of a device's hubs over timing.IdleCheck, where each order would put them in step. No hub
// can reach a device whose NAT has a new address until the device sends it something, and nothing tells the device so.
func (m *Monitor) hubsPause(hub *peers.Peer) time.Duration {
	far := m.place.Far
	byAsk := func(a, b *peers.Peer) int { return cmp.Compare(a.AskedAt(), b.AskedAt()) }
	if hub != slices.MinFunc(far, byAsk) || hub.AskedAt() == event.LongAgo {
		return timing.IdleCheck
	}
	return min(timing.IdleCheck, slices.MaxFunc(far, byAsk).AskedAt()-hub.AskedAt()+timing.IdleCheck/time.Duration(len(far)))
}

// bordersPause does the same for a site. After an order its borders check their hubs in turn, and each between two of the gateway's checks.
func (m *Monitor) bordersPause(hub *peers.Peer) time.Duration {
	at, borders := m.place, m.ev.M()
	if at.Gateway == nil {
		borders++
	}
	turn := m.orderAt + timing.IdleCheck*time.Duration(2*at.Rank+1)/time.Duration(2*borders)
	if shares := at.PlainBorder() && len(at.Members) > 0 && hub == at.Far[0]; !shares || hub.AskedAt() >= turn {
		return timing.IdleCheck
	}
	return turn - hub.AskedAt()
}

// isFirstAlive reports whether a peer is a source, and all those before it would have been given up on but for their congestion.
func (m *Monitor) isFirstAlive(p *peers.Peer) bool {
	i := slices.Index(m.place.Sources, p)
	overdue := func(s *peers.Peer) bool { return m.load.IsLate(s) && m.peers.Owes(s, peers.SilentAfter) }
	return i >= 0 && lists.Every(m.place.Sources[:i], overdue)
}

// sharesLinksWith reports whether this device has some of its site's links to the hubs, and a peer may have others.
func (m *Monitor) sharesLinksWith(p *peers.Peer) bool {
	return len(m.place.Far) > 0 && !m.place.Voucher && m.peers.FollowsOnLAN(p)
}

// insistsOn reports whether an ask is repeated until it is answered, or the peer is silent.
// A hub whose last answer differed may have no other way to hear of an order.
func (m *Monitor) insistsOn(p *peers.Peer) bool {
	switch {
	case m.peers.InReserve(p):
		return p.Heard() == event.LongAgo
	case m.peers.Neighbour(p), m.orders.Chases(p):
		return true
	}
	return m.hubs.Has(p.Key) && (m.hubs.HasSelf() || m.orders.Differs(p))
}

// Way says how to ask a peer: in every way, if it is wanted and late.
func (m *Monitor) Way(p *peers.Peer) datagram.Way {
	switch {
	case !m.peers.Owes(p, peers.LateAfter), p.Role == peers.Unwanted, m.peers.InReserve(p), m.canSpare(p):
		return datagram.Direct
	}
	return datagram.Wide
}

// canSpare reports whether a late hub has answered before, and M others have since. One of those is honest,
// so the device has no need of it, and a dial would only add to the work of a hub that may be short of time.
func (m *Monitor) canSpare(hub *peers.Peer) bool {
	answeredSince := func(other *peers.Peer) bool { return m.peers.HeardSince(other, hub.OwedSince()) }
	return hub.Answering() && slices.Contains(m.place.Far, hub) && peers.Count(m.place.Far, answeredSince) >= m.ev.M()
}
