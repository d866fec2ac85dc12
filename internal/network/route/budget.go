package route

import (
	"maps"
	"slices"

	"golang.org/x/time/rate"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
)

// A congested hub keeps the datagrams that can wait to half of its budget. Each caller keeps to a share.
// What has no room is dropped here, where it costs nothing, and its sender tries again as after any loss.

const (
	// A caller may save up one large packet, and a hub a few.
	callerBurst, hubBurst = 1500, 6000
	// Probes over probeSize are padded to measure a path.
	probeSize = 400
	ipHeaders = 28
)

// setBudgets follows a change of Links.Budgets. The vouchers share half of a hub's budget,
// and the borders, of which there are about four for each voucher, the other half.
func (n *Node) setBudgets() {
	budgets := n.limits.budgets
	maps.DeleteFunc(budgets, func(hub wire.Key, _ *rate.Limiter) bool { return n.links.Budgets[hub] == 0 })
	for hub, bytes := range n.links.Budgets {
		shares, burst := 2*max(1, len(n.view.Roster.Authority().Vouchers)), callerBurst
		switch {
		case hub == n.cfg.Key:
			shares, burst = 2, hubBurst
		case !n.view.IsVoucher(n.cfg.Key):
			shares *= 4
		}
		share := rate.Limit(bytes) / rate.Limit(shares)
		if budgets[hub] == nil { // empty, since all the callers begin together
			n.cfg.Logger.Info("a hub is short of bandwidth or processor time, so entries will wait behind removals and leases", "hub", hub.Short())
			budgets[hub] = rate.NewLimiter(share, burst)
			budgets[hub].AllowN(n.clock(), burst)
		}
		budgets[hub].SetLimitAt(n.clock(), share)
		if p := n.find(hub); p != nil {
			n.noteBudget(p)
		}
	}
}

func (n *Node) noteBudget(hub *peer) {
	if hub.budgetAt = n.now; n.keepsToUDP(hub) {
		n.limits.congestedAt = n.now
		n.hangUpAll(func(d *dial) bool { return d.key == hub.key })
	}
}

// mayDial reports whether a hub's silence is a reason to try TCP. While UDP reaches a congested one, the others may be as full and unable to say so.
func (n *Node) mayDial(hub *peer) bool {
	if n.keepsToUDP(hub) || n.now-n.limits.congestedAt < timing.Idle && n.now-hub.dialledAt < timing.Pass {
		return false
	}
	hub.dialledAt = n.now
	return true
}

// keepsToUDP reports whether p is a congested hub that datagrams reach. Under loss a connection would win every race, and its repeats obey no budget.
func (n *Node) keepsToUDP(p *peer) bool {
	return n.now-min(p.budgetAt, p.heardByUDP) < timing.Idle
}

func (n *Node) keepToBudgets() {
	if len(n.limits.budgets) > 0 {
		n.out.Sends = slices.DeleteFunc(n.out.Sends, n.overBudget)
	}
}

// budgetFor returns the budget that packets to a peer count against, or nil. The peer may be nil.
func (n *Node) budgetFor(p *peer) *rate.Limiter {
	if own := n.limits.budgets[n.cfg.Key]; own != nil || p == nil {
		return own
	}
	return n.limits.budgets[p.key]
}

func (n *Node) overBudget(s Send) bool {
	budget, own := n.budgetFor(n.owners[s.Hop]), n.limits.budgets[n.cfg.Key] != nil
	if budget == nil || forTunnel(&s.Packet) || n.onLAN(path{Hop: s.Hop}) {
		return false
	}
	// A packet may overdraw the budget, or small ones would always get ahead of large ones. The debt is at most a second's.
	switch tokens := budget.TokensAt(n.clock()); {
	case mayWait(&s) && tokens <= 0:
		n.drop(wire.ErrRateLimited)
		return true
	case mayWait(&s), own && s.Packet.IsRemoval() && tokens > -float64(budget.Limit()):
		budget.ReserveN(n.clock(), min(s.Packet.Size()+ipHeaders, callerBurst))
	}
	return false
}

// mayWait is false for orders, checks and leases, for what keeps tunnels up, and for links, which overlay.Node.MayWrite paces.
// A relay cannot tell a tunnel's handshake from other messages, so it passes them all.
func mayWait(s *Send) bool {
	switch p := &s.Packet; {
	case s.Relayed, p.Type == packet.Link, p.Lane() == packet.OrderLane, p.IsRenewal():
		return false
	case p.Channel == packet.Probes:
		return p.Size() > probeSize
	default:
		return p.Channel != packet.Lookups && p.Channel != packet.Echoes
	}
}
