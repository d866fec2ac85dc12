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
	// From tight on, callers start no handshake with the hub, and do not give it up.
	tight           Congestion = 3
	worstCongestion Congestion = 5
)

// budget is in bytes a second.
func (c Congestion) budget() int { return 256_000 >> c }

const (
	// A hub judges its uplink by the checks of each gaugeFor. While it is congested, it makes at least polls of them.
	gaugeFor, polls = time.Second, 16
	// The queue is full if even the quickest of those took queueDelay longer than the quickest ever.
	queueDelay = 150 * time.Millisecond
	// Congestion begins once leastLost of them are lost. A few callers cannot keep an uplink full by retrying.
	leastLost = 32
	// A level passes after easeAfter without congestion, or at once if the queue is empty. A caller that hears nothing waits twice as long.
	easeAfter = 2 * time.Second
)

// congestion is a hub's level, as it or a caller knows it.
type congestion struct {
	level  Congestion
	easeAt time.Duration
}

// A gauge is a hub's measure of its own uplink.
type gauge struct {
	congestion
	// These are of the checks off site, in the interval that ends at endAt.
	asks, answers   int
	quickest, endAt time.Duration
	// leastRTT is the quickest ever.
	leastRTT time.Duration
}

func (n *Node) gaugeAsk(to wire.Key) {
	if !n.hub() || n.near(to) {
		return
	}
	g := &n.uplink
	if g.asks++; g.asks == 1 {
		g.endAt, g.answers, g.quickest = n.now+gaugeFor, 0, timing.AnswerWithin
		n.wake(g.endAt)
	}
}

func (g *gauge) answered(took time.Duration) {
	g.answers, g.quickest = g.answers+1, min(g.quickest, took)
	g.leastRTT = min(took, cmp.Or(g.leastRTT, took))
}

// full asks for both signs, since a partition only loses checks, and an upload at the hub's site only delays them.
func (g *gauge) full() bool {
	queued, lost := g.answers > 0 && g.quickest > g.leastRTT+queueDelay, g.asks-g.answers
	lossy := 3*lost >= g.asks && (g.level > 0 || lost >= leastLost)
	return queued && lossy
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
		n.setCongestion(&g.congestion, worstCongestion, easeAfter)
	case g.full():
		n.setCongestion(&g.congestion, min(g.level+2, worstCongestion), easeAfter)
	case g.level > 0 && (n.now >= g.easeAt || g.empty()):
		n.setCongestion(&g.congestion, g.level-1, easeAfter)
	}
	g.asks, g.answers, g.endAt = 0, 0, n.now+gaugeFor
	if g.level > 0 {
		n.poll()
		n.wake(g.endAt)
	}
}

// poll checks the callers that have waited longest, evenly over the next interval. That also tells them the level.
func (n *Node) poll() {
	callers := lists.Filter(n.peers, func(p *peer) bool { return !n.near(p.key) && n.now-max(p.followedAt, p.heard) < timing.Idle })
	slices.SortStableFunc(callers, func(a, b *peer) int { return cmp.Compare(a.askedAt, b.askedAt) })
	for i, p := range callers[:min(len(callers), polls)] {
		p.due, p.unlessEqual = min(p.due, n.now+gaugeFor*time.Duration(i)/polls), false
	}
}

// takeCongestion believes a hub, since a lie only keeps traffic from the liar.
func (n *Node) takeCongestion(p *peer, level Congestion) {
	if n.isHub[p.key] && !n.near(p.key) {
		n.setCongestion(&p.congestion, level, 2*easeAfter)
	}
}

func (n *Node) setCongestion(c *congestion, level Congestion, lasts time.Duration) {
	if level != c.level {
		n.rechoose()
	}
	*c = congestion{level, n.now + lasts}
}

// isTight reports whether a peer is a hub that has no room for handshakes.
func (n *Node) isTight(p *peer) bool { return p.level >= tight && n.isHub[p.key] }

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
