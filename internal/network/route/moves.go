package route

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/lan"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/timing"
)

// When hubs return, recheckBurst working tunnels are checked at once. The rest wait until they next go unanswered.
const recheckBurst = 16

// moves counts the changes of this machine's address, and paces the checks of its tunnels that follow those and a site's return.
type moves struct {
	count       int
	recheckedAt time.Duration
	rechecks    *rate.Limiter
}

func newMoves() moves { return moves{rechecks: rate.NewLimiter(1, recheckBurst)} }

// SetPrefixes gives this machine's addresses, each with its subnet's length.
func (n *Node) SetPrefixes(now time.Duration, prefixes []netip.Prefix) {
	if n.At(now).ev.Loopback {
		return
	}
	switch lost, more := n.address.SetPrefixes(prefixes); {
	case lost:
		n.Moved(now)
	case more:
		n.gained()
	default: // packets may leave by another uplink
		n.ev.Out.Changed, n.moves.count = true, n.moves.count+1
	}
}

// Moved starts afresh after this machine has lost an address, or has slept.
func (n *Node) Moved(now time.Duration) {
	n.At(now)
	n.address.Moved()
	n.ev.Site.Leave()
	for p := range n.peers.All() {
		n.ranking.Moved(p)
		n.surveyor.Moved(p)
	}
	n.dialer.Moved()
	n.gained()
}

// gained looks for what a new address has brought within reach.
func (n *Node) gained() {
	n.ev.Site.Greet()
	n.ev.Dir.Moved()
	n.moves.recheckedAt, n.moves.count, n.ev.Out.Changed = 0, n.moves.count+1, true
	n.recheck(false)
	n.ev.Wake(n.ev.Now)
}

// SetLinks says which peers this device hears from anyway. Control traffic goes by them.
func (n *Node) SetLinks(now time.Duration, l Links) {
	ev, was := n.At(now).ev, n.ev.Links
	if !slices.Equal(l.Sources, was.Sources) || !slices.Equal(l.Awaited, was.Awaited) || l.Border != was.Border {
		ev.Review(0)
	}
	if l.Ration > 0 && was.Ration == 0 {
		ev.Logger.Warn("relayed traffic has filled this hub's uplink, so the members that send most are being slowed", "bytes_a_second", l.Ration)
	}
	ev.Links, ev.Silent = l, lists.Set(l.Silent)
	ev.Dir.SetLinks(l)
	udpOnly := n.budgets.Update()
	n.dialer.HangUpOn(func(key wire.Key) bool { return slices.Contains(udpOnly, key) })
	if wasCutOff := len(was.Silent) > 0 && !slices.ContainsFunc(was.Sources, n.ways.OffSite); wasCutOff && slices.ContainsFunc(l.Sources, n.ways.OffSite) {
		n.callBack()
	}
}

// callBack has the whole site check its tunnels, now that it has a new way out. Their other ends would find it only from its records.
func (n *Node) callBack() {
	n.ev.Broadcast(n.ev.Site.Beacon(lan.UplinkBack, 0), n.ev.Site.Size() > 0)
	n.recheck(true)
}

// recheck checks the path of every tunnel that is in use, the most lately used first. If a site's hubs have returned, they may only
// have been slow, and if every device then checked hundreds of tunnels they would be slower still. So direct paths
// that nothing else has put in doubt then share a budget.
func (n *Node) recheck(hubsReturned bool) {
	ev := n.ev
	if ev.Within(time.Second, n.moves.recheckedAt) {
		return
	}
	n.moves.recheckedAt = ev.Now
	ev.Dir.Retry()
	ev.Review(timing.Settle)
	used := n.peers.Sorted(func(p *peers.Peer) bool { return ev.Within(timing.Lately, p.UsedAt) })
	slices.SortStableFunc(used, func(a, b *peers.Peer) int { return cmp.Compare(b.UsedAt, a.UsedAt) })
	for _, p := range used {
		if budgeted := hubsReturned && p.Path.UDP() && !p.Lost; !budgeted || ev.Take(n.moves.rechecks) {
			n.upgrader.Hasten(p)
			n.search.Recheck(p)
		}
	}
}
