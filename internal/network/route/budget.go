package route

import (
	"maps"
	"slices"

	"golang.org/x/time/rate"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
)

// A congested hub keeps what it sends off site to its budget, and each caller keeps to a share of that.
// What has no room is dropped here, where it costs nothing, and its sender tries again as after any loss.

const (
	// A caller may save up one large packet, and a hub a few.
	callerBurst, hubBurst = 1500, 6000
	// Packets of a link up to ackSize only acknowledge others. Probes over probeSize are padded to measure a path.
	ackSize, probeSize = 64, 400
	ipHeaders          = 28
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
			shares, burst = 1, hubBurst
		case !n.view.IsVoucher(n.cfg.Key):
			shares *= 4
		}
		share := rate.Limit(bytes) / rate.Limit(shares)
		if budgets[hub] == nil { // empty, since all the callers begin together
			n.cfg.Logger.Info("a hub's uplink is full, so entries and leases will wait behind removals", "hub", hub.Short())
			budgets[hub] = rate.NewLimiter(share, burst)
			budgets[hub].AllowN(n.clock(), burst)
		}
		budgets[hub].SetLimitAt(n.clock(), share)
	}
}

func (n *Node) keepToBudgets() {
	if len(n.limits.budgets) > 0 {
		n.out.Sends = slices.DeleteFunc(n.out.Sends, n.overBudget)
	}
}

func (n *Node) overBudget(s Send) bool {
	budget, own := n.limits.budgets[n.cfg.Key]
	if hub := n.owners[s.Hop]; hub != nil && !own {
		budget = n.limits.budgets[hub.key]
	}
	if budget == nil || forTunnel(&s.Packet) || n.site.OnLink(s.Hop.Addr) {
		return false
	}
	// A packet may overdraw the budget, or small ones would always get ahead of large ones. The debt is at most a second's.
	switch tokens := budget.TokensAt(n.clock()); {
	case mayWait(&s) && tokens <= 0:
		n.drop(wire.ErrRateLimited)
		return true
	case mayWait(&s), own && tokens > -float64(budget.Limit()):
		budget.ReserveN(n.clock(), min(s.Packet.Size()+ipHeaders, callerBurst))
	}
	return false
}

// mayWait is false for orders and checks, for what keeps tunnels up, and for what would be sent again at a higher price.
// A relay cannot tell a tunnel's handshake from other messages, so it passes them all.
func mayWait(s *Send) bool {
	switch p := &s.Packet; {
	case s.Relayed, p.Lane() == packet.OrderLane:
		return false
	case p.Type == packet.Link:
		return p.Size() > ackSize
	case p.Channel == packet.Probes:
		return p.Size() > probeSize
	default:
		return p.Channel != packet.Lookups
	}
}
