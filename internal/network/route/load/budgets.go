// Package load bounds what others can make a device do: a congested hub's datagrams, needless handshakes, and the work for strangers.
package load

import (
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/timing"
)

const (
	// A caller may save up one large packet, and a hub two.
	callerBurst, hubBurst = 1500, 3000
	// A budget of tightBudget or less is a thin uplink's. A larger one may only be a busy hub's, and its callers' leases do not wait.
	tightBudget = 32_000
	// Probes over probeSize are padded to measure a path.
	probeSize = 400
	// A packet on a connection costs TCP's header, TLS's, and an acknowledgement.
	udpHeaders, tcpHeaders = 28, 128
	// linkHeaders is more than QUIC adds to a write.
	linkHeaders = 128
)

// Budgets has a congested hub keep all its control traffic to one queue, and each caller keep what it sends there to a share of the same rate.
// That includes what they relay. A datagram that has no room is dropped here, where it costs nothing, and its sender tries again as after any loss.
type Budgets struct {
	ev    *event.Context
	peers *peers.Table

	// queues has one for each congested hub.
	queues map[wire.Key]*queue
	hubs   *column.Column[hubTimes]
	// congestedAt is when a hub that UDP reaches last had a budget.
	congestedAt time.Duration
	// ownAt is when this device last had one.
	ownAt time.Duration
}

// hubTimes says when a hub was last known to have a budget, and when it was last tried by TCP.
type hubTimes struct{ budgetAt, dialledAt time.Duration }

// NewBudgets returns a set of none.
func NewBudgets(ev *event.Context, table *peers.Table) *Budgets {
	return &Budgets{ev: ev, peers: table, queues: map[wire.Key]*queue{}, hubs: column.New(&table.Slots, hubTimes{})}
}

// Update follows a change of Links.Budgets, and returns the hubs that are to have no connection.
func (b *Budgets) Update() (udpOnly []wire.Key) {
	budgets := b.ev.Links.Budgets
	maps.DeleteFunc(b.queues, func(hub wire.Key, _ *queue) bool { return budgets[hub] == 0 })
	for hub, bytes := range budgets {
		if b.setShare(hub, bytes); hub == b.ev.Key {
			b.ownAt = b.ev.Now
		}
		if p := b.peers.Find(hub); p != nil {
			if b.hubs.Edit(p.Slot).budgetAt = b.ev.Now; b.KeepsToUDP(p) {
				b.congestedAt, udpOnly = b.ev.Now, append(udpOnly, hub)
			}
		}
	}
	return udpOnly
}

// setShare has the vouchers that call a hub share half of its budget, and the other devices, of which about four call for each voucher, the other half.
func (b *Budgets) setShare(hub wire.Key, bytes int) {
	ev, a := b.ev, b.ev.View.Roster.Authority()
	called := a.M() + 1
	shares, burst := 2*max(1, len(a.Vouchers)*called/max(len(ev.Dir.Reachable()), called)), callerBurst
	switch {
	case hub == ev.Key:
		shares, burst = 1, hubBurst
	case !ev.View.IsVoucher(ev.Key):
		shares *= 4
	}
	rate := max(1, bytes/shares)
	if b.queues[hub] == nil { // full, since all the callers begin together
		ev.Logger.Info("a hub is short of bandwidth or processor time, so entries will wait behind removals and leases", "hub", hub.Short())
		b.queues[hub] = &queue{rate: rate, burst: burst}
		b.queues[hub].addFirst(ev.Now, burst)
	}
	b.queues[hub].setRate(ev.Now, rate)
	b.queues[hub].tight = bytes <= tightBudget
}

// MayWrite reports whether there is room for a write on the link to a peer.
func (b *Budgets) MayWrite(to wire.Key, bytes int) bool {
	if own := b.queues[b.ev.Key]; own != nil {
		return b.ev.Site.Near(to) || own.hasRoom(b.ev.Now, links)
	}
	q := b.queues[to]
	return q == nil || !sparesLink(q, bytes) || q.hasRoom(b.ev.Now, links)
}

// sparesLink reports whether a caller keeps some of a link's data to its share. A hub that is behind is sent the same news by all its callers.
func sparesLink(q *queue, bytes int) bool { return q.tight && bytes > smallDatagram }

// IsTight reports whether a peer is a hub whose uplink has no room for a second connection.
func (b *Budgets) IsTight(p *peers.Peer) bool {
	q := b.queues[p.Key]
	return q != nil && q.tight
}

// Congested reports whether this device has a budget of its own.
func (b *Budgets) Congested() bool { return b.queues[b.ev.Key] != nil }

// Limit reports whether packets to a peer count against a budget.
func (b *Budgets) Limit(p *peers.Peer) bool { return b.queueFor(p) != nil }

// LatelyLimited reports whether they do or lately did. The uplink then has nothing to spare for measuring a path.
func (b *Budgets) LatelyLimited(p *peers.Peer) bool {
	return b.Limit(p) || b.ev.Within(timing.Idle, max(b.ownAt, b.hubs.Read(p.Slot).budgetAt))
}

// queueFor returns the queue of that budget, or nil. The peer may be nil.
func (b *Budgets) queueFor(p *peers.Peer) *queue {
	if own := b.queues[b.ev.Key]; own != nil || p == nil {
		return own
	}
	return b.queues[p.Key]
}

// TakeDial reports whether a hub's silence is a reason to try TCP. While UDP reaches a congested one, the others may be as full and unable to say so.
func (b *Budgets) TakeDial(hub *peers.Peer) bool {
	times := b.hubs.Edit(hub.Slot)
	if tooSoon := b.ev.Within(timing.Idle, b.congestedAt) && b.ev.Within(timing.Pass, times.dialledAt); tooSoon || b.KeepsToUDP(hub) {
		return false
	}
	times.dialledAt = b.ev.Now
	return true
}

// KeepsToUDP reports whether a peer is a congested hub that datagrams reach. Under loss a connection would win every race, and its repeats obey no budget.
func (b *Budgets) KeepsToUDP(p *peers.Peer) bool {
	return b.ev.Within(timing.Idle, min(b.hubs.Read(p.Slot).budgetAt, p.HeardByUDP))
}

// Enforce takes out of the outbox what has no room.
func (b *Budgets) Enforce() {
	if len(b.queues) > 0 {
		b.ev.Out.Sends = slices.DeleteFunc(b.ev.Out.Sends, b.overdraws)
	}
}

// overdraws counts a packet if it is to leave. A hub's link packets always do, since QUIC would repeat them and then back off for minutes: its writes wait instead.
func (b *Budgets) overdraws(s event.Send) bool {
	q, p, now := b.queueFor(b.peers.Owner(s.Hop)), &s.Packet, b.ev.Now
	if q == nil || isTunnels(p) || b.peers.OnLAN(peers.Path{Hop: s.Hop}) {
		return false
	}
	switch c, size := classOf(p), costOf(&s); {
	case p.Lane() == packet.OrderLane:
		if b.Congested() && p.IsOrder() {
			q.addFirst(now, size)
		}
	case c == links && b.Congested():
		q.add(now, c, size)
	case c == links && !sparesLink(q, len(p.Body)-linkHeaders), b.mayLapse(p):
	case b.hasRoom(q, c), !q.tight && keepsUpService(&s):
		q.add(now, c, size)
	default:
		b.ev.Drop(wire.ErrRateLimited)
		return true
	}
	return false
}

// hasRoom keeps a caller's records to their own part of a tight share, since every caller has some to publish after a fault.
func (b *Budgets) hasRoom(q *queue, c class) bool {
	if c == records && q.tight && !b.Congested() {
		return q.partAt[c] <= b.ev.Now+timing.IdleCheck
	}
	return q.hasRoom(b.ev.Now, c)
}

// mayLapse reports whether a packet renews a lease that could run out before the congestion has passed. The polls of
// vouchers behind NAT go by relays, and do not count, since each such voucher asks all the others.
func (b *Budgets) mayLapse(p *packet.Packet) bool {
	return p.IsRenewal() && len(p.Relays) == 0 && b.ev.View.Roster.Authority().Lease < time.Hour
}

func costOf(s *event.Send) int {
	if s.Hop.Stream != 0 {
		return s.Packet.Size() + tcpHeaders
	}
	return s.Packet.Size() + udpHeaders
}

func isTunnels(p *packet.Packet) bool { return event.ForTunnel(p) || p.Channel == packet.Echoes }

func classOf(p *packet.Packet) class {
	switch {
	case p.Type == packet.Link:
		return links
	case p.Lane() == packet.LeaseLane && !measuresPath(p):
		return leases
	}
	return records
}

func measuresPath(p *packet.Packet) bool {
	return p.Type == packet.Message && p.Channel == packet.Probes && p.Size() > probeSize
}

// keepsUpService reports whether a lease or a tunnel may be waiting for a packet. A relay cannot tell what it passes on.
func keepsUpService(s *event.Send) bool {
	switch p := &s.Packet; {
	case s.Relayed, p.IsRenewal(), p.Channel == packet.Lookups:
		return true
	default:
		return p.Channel == packet.Probes && !measuresPath(p)
	}
}
