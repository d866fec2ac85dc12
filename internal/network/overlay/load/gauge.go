package load

import (
	"cmp"
	"time"

	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/timing"
)

const (
	// A hub judges its uplink by the checks of each GaugeFor. While it is congested or its queue is long, it makes at least polls of them.
	GaugeFor, polls = time.Second, 16
	// The queue is full if even the quickest of those took queueDelay longer than the quickest ever.
	queueDelay = 150 * time.Millisecond
	// Without such polls, congestion begins once leastLost checks are lost. A few callers cannot keep an uplink full by retrying.
	leastLost = 32
	// A level passes after EaseAfter without congestion, or at once if the queue is empty. A caller that hears nothing waits three times as long at first, and then twice.
	EaseAfter = 2 * time.Second
)

// congestion is a hub's level, as it or a caller knows it.
type congestion struct {
	level  datagram.Congestion
	easeAt time.Duration
	// strainedUntil is when the last level above 0 is forgotten.
	strainedUntil time.Duration
}

// set takes a level that lasts for some time, and reports whether it is another.
func (c *congestion) set(now time.Duration, level datagram.Congestion, lasts time.Duration) (changed bool) {
	if level > 0 && level >= c.level {
		c.strainedUntil = now + timing.Idle
	}
	changed, c.level, c.easeAt = level != c.level, level, now+lasts
	return changed
}

// A gauge is a hub's measure of its own uplink.
type gauge struct {
	// These are of the checks off site, in the interval that ends at endAt.
	asks, answers   int
	quickest, endAt time.Duration
	// polling is set while the hub checks its callers in order to measure.
	polling bool
	// stalled adds up how late the hub's own timers were in the interval. Past timing.Stall, that explains late answers too.
	stalled time.Duration
	// leastRTT is the quickest ever.
	leastRTT time.Duration
}

// asked reports whether the check begins an interval.
func (g *gauge) asked(now time.Duration) bool {
	if g.asks++; g.asks == 1 {
		g.endAt, g.answers, g.quickest, g.stalled = now+GaugeFor, 0, timing.AnswerWithin, 0
	}
	return g.asks == 1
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

// nearlyFull reports whether there is no room to spare.
func (g *gauge) nearlyFull() bool { return g.queued() && g.losesSome() }

func (g *gauge) losesSome() bool { return 8*(g.asks-g.answers) >= g.asks }

func (g *gauge) queued() bool {
	return g.stalled <= timing.Stall && g.answers > 0 && g.quickest > g.leastRTT+queueDelay
}

// late reports whether the hub keeps its callers waiting, whatever it is short of.
func (g *gauge) late() bool {
	return g.stalled > timing.Stall || g.answers > 0 && g.quickest > g.leastRTT+queueDelay
}

func (g *gauge) empty() bool { return g.answers > 0 && g.quickest < g.leastRTT+queueDelay/8 }
