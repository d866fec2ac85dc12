// Package load bounds what others can make a device do: a congested hub's datagrams, needless handshakes, and the work for strangers.
package load

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/timing"
)

const (
	// A caller may save up one large packet, and a hub a few.
	callerBurst, hubBurst = 1500, 6000
	// Probes over probeSize are padded to measure a path.
	probeSize = 400
	ipHeaders = 28
)

// Budgets has a congested hub keep the datagrams that can wait to half of its budget, and each caller to a share.
// What has no room is dropped here, where it costs nothing, and its sender tries again as after any loss.
type Budgets struct {
	ev    *event.Context
	peers *peers.Table

	// shares has one for each congested hub.
	shares map[wire.Key]*rate.Limiter
	hubs   *column.Column[hubTimes]
	// congestedAt is when a hub that UDP reaches last had a budget.
	congestedAt time.Duration
}

// hubTimes says when a hub was last known to have a budget, and when it was last tried by TCP.
type hubTimes struct{ budgetAt, dialledAt time.Duration }

// NewBudgets returns a set of none.
func NewBudgets(ev *event.Context, table *peers.Table) *Budgets {
	return &Budgets{ev: ev, peers: table, shares: map[wire.Key]*rate.Limiter{}, hubs: column.New(&table.Slots, hubTimes{})}
}

// Update follows a change of Links.Budgets, and returns the hubs that are to have no connection.
func (b *Budgets) Update() (udpOnly []wire.Key) {
	budgets := b.ev.Links.Budgets
	maps.DeleteFunc(b.shares, func(hub wire.Key, _ *rate.Limiter) bool { return budgets[hub] == 0 })
	for hub, bytes := range budgets {
		b.setShare(hub, bytes)
		if p := b.peers.Find(hub); p != nil {
			if b.hubs.Edit(p.Slot).budgetAt = b.ev.Now; b.KeepsToUDP(p) {
				b.congestedAt, udpOnly = b.ev.Now, append(udpOnly, hub)
			}
		}
	}
	return udpOnly
}

// setShare has the vouchers share half of a hub's budget, and the borders, of which there are about four for each voucher, the other half.
func (b *Budgets) setShare(hub wire.Key, bytes int) {
	ev := b.ev
	shares, burst := 2*max(1, len(ev.View.Roster.Authority().Vouchers)), callerBurst
	switch {
	case hub == ev.Key:
		shares, burst = 2, hubBurst
	case !ev.View.IsVoucher(ev.Key):
		shares *= 4
	}
	share := rate.Limit(bytes) / rate.Limit(shares)
	if b.shares[hub] == nil { // empty, since all the callers begin together
		ev.Logger.Info("a hub is short of bandwidth or processor time, so entries will wait behind removals and leases", "hub", hub.Short())
		b.shares[hub] = rate.NewLimiter(share, burst)
		b.shares[hub].AllowN(ev.Clock(), burst)
	}
	b.shares[hub].SetLimitAt(ev.Clock(), share)
}

// Congested reports whether this device has a budget of its own.
func (b *Budgets) Congested() bool { return b.shares[b.ev.Key] != nil }

// Limit reports whether packets to a peer count against a budget.
func (b *Budgets) Limit(p *peers.Peer) bool { return b.shareFor(p) != nil }

// shareFor returns that budget, or nil. The peer may be nil.
func (b *Budgets) shareFor(p *peers.Peer) *rate.Limiter {
	if own := b.shares[b.ev.Key]; own != nil || p == nil {
		return own
	}
	return b.shares[p.Key]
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
	if len(b.shares) > 0 {
		b.ev.Out.Sends = slices.DeleteFunc(b.ev.Out.Sends, b.overdraws)
	}
}

func (b *Budgets) overdraws(s event.Send) bool {
	budget := b.shareFor(b.peers.Owner(s.Hop))
	if budget == nil || event.ForTunnel(&s.Packet) || b.peers.OnLAN(peers.Path{Hop: s.Hop}) {
		return false
	}
	// A packet may overdraw the budget, or small ones would always get ahead of large ones. The debt is at most a second's.
	ownOrder := b.Congested() && s.Packet.IsRemoval()
	switch tokens := budget.TokensAt(b.ev.Clock()); {
	case mayWait(&s) && tokens <= 0:
		b.ev.Drop(wire.ErrRateLimited)
		return true
	case mayWait(&s), ownOrder && tokens > -float64(budget.Limit()):
		budget.ReserveN(b.ev.Clock(), min(s.Packet.Size()+ipHeaders, callerBurst))
	}
	return false
}

// mayWait is false for orders, checks and leases, for what keeps tunnels up, and for links, which overlay.Node.MayWrite paces.
// A relay cannot tell a tunnel's handshake from other messages, so it passes them all.
func mayWait(s *event.Send) bool {
	switch p := &s.Packet; {
	case s.Relayed, p.Type == packet.Link, p.Lane() == packet.OrderLane, p.IsRenewal():
		return false
	case p.Channel == packet.Probes:
		return p.Size() > probeSize
	default:
		return p.Channel != packet.Lookups && p.Channel != packet.Echoes
	}
}
