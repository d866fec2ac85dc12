package overlay

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/timing"
)

// A router gives an order no priority, so the only way to put one first is to keep the router's queue short. Once a hub's uplink
// is full, its callers' retries keep it so, and only the hub can tell that from a caller's own trouble. So the hub keeps
// one budget of bytes, which falls while its checks are both queued and lost, and it names that budget in every check.

// Congestion says how little control traffic a hub has room for. At 0 there is no limit, and each further level halves the budget.
type Congestion uint8

const (
	// From tight on, callers make no link to the hub, and do not give it up.
	tight           Congestion = 3
	worstCongestion Congestion = 5
)

// budget is in bytes a second.
func (c Congestion) budget() int { return 256_000 >> c }

const (
	// A hub judges its uplink by the checks of each gaugeFor. While it is congested or its queue is long, it makes at least polls of them.
	gaugeFor, polls = time.Second, 16
	// The queue is full if even the quickest of those took queueDelay longer than the quickest ever.
	queueDelay = 150 * time.Millisecond
	// Without such polls, congestion begins once leastLost checks are lost. A few callers cannot keep an uplink full by retrying.
	leastLost = 32
	// A level passes after easeAfter without congestion, or at once if the queue is empty. A caller that hears nothing waits twice as long.
	easeAfter = 2 * time.Second
)

// congestion is a hub's level, as it or a caller knows it.
type congestion struct {
	level  Congestion
	easeAt time.Duration
	// strainedUntil is when the last level above 0 is forgotten.
	strainedUntil time.Duration
}

// A gauge is a hub's measure of its own uplink.
type gauge struct {
	congestion
	// These are of the checks off site, in the interval that ends at endAt.
	asks, answers   int
	quickest, endAt time.Duration
	// polling is set while the hub checks its callers in order to measure.
	polling bool
	// stalled adds up how late the hub's own timers were in the interval. Past timing.Stall, that explains late answers too.
	stalled time.Duration
	// leastRTT is the quickest ever.
	leastRTT time.Duration
	// linksFreeAt is when the budget will have paid for what the links have sent. The last was let write at wroteAt.
	linksFreeAt, wroteAt time.Duration
	// chasedAt is when a caller last showed that it lacks an order. Links then wait, for as long as the order is recent.
	chasedAt time.Duration
}

func (n *Node) gaugeAsk(to wire.Key) {
	if !n.hub() || n.near(to) {
		return
	}
	g := &n.uplink
	if g.asks++; g.asks == 1 {
		g.endAt, g.answers, g.quickest, g.stalled = n.now+gaugeFor, 0, timing.AnswerWithin, 0
		n.wake(g.endAt)
	}
}

func (g *gauge) answered(took time.Duration) {
	g.answers, g.quickest = g.answers+1, min(g.quickest, took)
	g.leastRTT = min(took, cmp.Or(g.leastRTT, took))
}

// full asks for both signs, since a partition only loses checks, and an upload at the hub's site only delays them.
func (g *gauge) full() bool {
	lost := g.asks - g.answers
	lossy := 3*lost >= g.asks && (g.polling || lost >= leastLost)
	return g.queued() && lossy
}

func (g *gauge) queued() bool {
	return g.stalled <= timing.Stall && g.answers > 0 && g.quickest > g.leastRTT+queueDelay
}

func (g *gauge) empty() bool { return g.answers > 0 && g.quickest < g.leastRTT+queueDelay/8 }

// tendCongestion ends an interval if it is time, and lets other hubs' levels age.
func (n *Node) tendCongestion() {
	for _, p := range n.targets {
		if p.level > 0 && n.due(p.easeAt) {
			n.setCongestion(&p.congestion, p.level-1, 2*easeAfter)
		}
	}
	g := &n.uplink
	if idle := g.asks == 0 && g.level == 0; idle || !n.due(g.endAt) {
		return
	}
	switch {
	case g.full() && n.now-n.spreadAt < timing.Recent: // an order may still be on its way
		n.setCongestion(&g.congestion, n.worstLevel(), easeAfter)
	case g.full():
		n.setCongestion(&g.congestion, min(g.level+2, n.worstLevel()), easeAfter)
	case g.queued() && 8*(g.asks-g.answers) >= g.asks: // there is no room to spare
	case g.level > 0 && (n.now >= g.easeAt || g.empty()):
		n.setCongestion(&g.congestion, g.level-1, easeAfter)
	}
	g.polling = g.level > 0 || g.queued() && count(n.peers, n.calls) >= polls
	g.asks, g.answers, g.endAt = 0, 0, n.now+gaugeFor
	if g.polling {
		n.poll()
		n.wake(g.endAt)
	}
}

// worstLevel keeps the budget near what the uplink is known to carry, since a processor that is overloaded looks like a full uplink.
func (n *Node) worstLevel() Congestion {
	const perCaller, perKbit = 64, 1000 / 8 / 4 // bytes a second
	least, level := max(n.callers*perCaller, int(n.around.Uplinks[n.view.Self])*perKbit), worstCongestion
	for level > 0 && level.budget() < least {
		level--
	}
	return level
}

// poll checks the callers that have waited longest, evenly over the next interval. That also tells them the level.
func (n *Node) poll() {
	callers := lists.Filter(n.peers, n.calls)
	slices.SortStableFunc(callers, func(a, b *peer) int { return cmp.Compare(a.askedAt, b.askedAt) })
	for i, p := range callers[:min(len(callers), polls)] {
		p.due, p.unlessEqual = min(p.due, n.now+gaugeFor*time.Duration(i)/polls), false
	}
}

// calls reports whether a peer off site has lately been in touch.
func (n *Node) calls(p *peer) bool {
	return !n.near(p.key) && n.now-max(p.followedAt, p.heard) < timing.Idle
}

// tellLoad adds to a check how loaded this device is.
func (n *Node) tellLoad(m *Message, to wire.Key) {
	if m.Congestion = n.uplink.level; n.told.Congested && n.near(to) {
		m.Congestion = 1
	}
	m.Full = n.byKey[to] != nil && n.byKey[to].surplus
}

// takeCongestion believes a hub, since a lie only keeps traffic from the liar.
// On a LAN any level only passes on that some hub is congested, and only downwards.
func (n *Node) takeCongestion(p *peer, level Congestion) {
	above := n.view.IsVoucher(p.key) || p.key.Compare(n.view.Self) < 0
	switch near := n.near(p.key); {
	case n.isHub[p.key] && !near:
		n.setCongestion(&p.congestion, level, 2*easeAfter)
	case level > 0 && near && above && !n.voucher:
		if !n.told.Congested {
			n.rechoose()
		}
		n.uplink.strainedUntil = n.now + timing.Idle
	}
}

func (n *Node) strained(p *peer) bool { return n.now < p.strainedUntil }

// congested is Links.Congested.
func (n *Node) congested() bool {
	return n.now < n.uplink.strainedUntil || slices.ContainsFunc(n.targets, n.strained)
}

func (n *Node) setCongestion(c *congestion, level Congestion, lasts time.Duration) {
	if level != c.level {
		n.rechoose()
	}
	if level > 0 && level >= c.level {
		c.strainedUntil = n.now + timing.Idle
	}
	c.level, c.easeAt = level, n.now+lasts
}

// MayWrite reports whether more may be written on the link to a peer now. If not, ask again after timing.Settle.
// Dropping a link's packets instead would make both ends repeat theirs, and then back off for minutes.
func (n *Node) MayWrite(now time.Duration, to wire.Key) bool {
	g := &n.uplink
	if g.level == 0 || n.near(to) {
		return true
	}
	if g.level >= max(n.worstLevel(), tight) && now-g.chasedAt < easeAfter && now-n.spreadAt < timing.Recent {
		return false
	}
	if now < max(g.linksFreeAt, g.wroteAt+timing.Grain) { // the last write may not have left yet
		return false
	}
	g.wroteAt = now
	return true
}

// Sent charges a link's packet, or a repeated order, to the links' budget. A link's repeats count too, so under loss few links are busy at once.
func (n *Node) Sent(now time.Duration, to wire.Key, bytes int) {
	if g := &n.uplink; g.level > 0 && !n.near(to) {
		cost := time.Duration(bytes) * time.Second / time.Duration(g.level.budget())
		g.linksFreeAt = min(max(g.linksFreeAt, now-timing.Settle)+cost, now+gaugeFor)
	}
}

// isTight reports whether a peer is a hub that has no room for handshakes.
func (n *Node) isTight(p *peer) bool { return p.level >= tight && n.isHub[p.key] }

// hasRoomForLink reports whether a peer can afford a handshake. One that is full, or was congested lately, can for a device that has no other link.
func (n *Node) hasRoomForLink(p *peer) bool {
	spare := p.role == source && slices.ContainsFunc(n.sources, (*peer).linked)
	return !n.isTight(p) && (!spare || !n.strained(p) && !n.isFull(p))
}

// hangUpAfter is how long a link outlasts an unanswered check. Under congestion a new one would cost more than the wait.
func (n *Node) hangUpAfter(p *peer) time.Duration {
	if !n.near(p.key) && n.congested() {
		return timing.Upgrade
	}
	return timing.HangUp + silentAfter*n.timeout(p)
}

// budgets is Links.Budgets.
func (n *Node) budgets() map[wire.Key]int {
	all := map[wire.Key]int{}
	for _, p := range n.targets {
		if p.level > 0 {
			all[p.key] = p.level.budget()
		}
	}
	if n.uplink.level > 0 {
		all[n.view.Self] = n.uplink.level.budget()
	}
	return all
}
