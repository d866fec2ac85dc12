package load

import (
	"slices"
	"time"

	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/timing"
)

const (
	// A hub judges its uplink by the checks of each GaugeFor. While it is congested or its queue is long, it makes at least polls of them.
	GaugeFor, polls = time.Second, 16
	// The queue is full if it holds those up by queueDelay.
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
	// witnessedAt is when the nearest peers are due to have answered, or 0 if the interval has not waited for them.
	witnessedAt time.Duration
	// polling is set while the hub checks its callers in order to measure.
	polling bool
	// stalled adds up how late the hub's own timers were in the interval. Past timing.Stall, that explains late answers too.
	stalled time.Duration
	// excesses say how much longer than at their own quickest the interval's peers took, of those whose distance is known.
	excesses []time.Duration
	// leastRTT is of all peers.
	leastRTT peers.Least
}

// asked reports whether the check begins an interval.
func (g *gauge) asked(now time.Duration) bool {
	if g.asks++; g.asks == 1 {
		g.endAt, g.answers, g.quickest, g.stalled, g.excesses = now+GaugeFor, 0, timing.AnswerWithin, 0, nil
		g.witnessedAt = 0
	}
	return g.asks == 1
}

func (g *gauge) answered(took time.Duration) {
	g.answers, g.quickest = g.answers+1, min(g.quickest, took)
	g.leastRTT.Note(took)
}

func (g *gauge) noteExcess(excess time.Duration) {
	i, _ := slices.BinarySearch(g.excesses, excess)
	g.excesses = slices.Insert(g.excesses, i, excess)
}

// queue is the longest that the hub's own queue can be. That holds up every answer, so the quickest of them bounds it,
// and so does each peer whose distance is known. The middle one of those counts, since a peer may have feigned its distance.
func (g *gauge) queue() time.Duration {
	longest := g.quickest - g.leastRTT.Value()
	if len(g.excesses) == 0 {
		return longest
	}
	return min(longest, g.excesses[len(g.excesses)/2])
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
	return g.stalled <= timing.Stall && g.answers > 0 && g.queue() > queueDelay
}

// late reports whether the hub keeps its callers waiting, whatever it is short of.
func (g *gauge) late() bool {
	return g.stalled > timing.Stall || g.queued()
}

func (g *gauge) empty() bool { return g.answers > 0 && g.queue() < queueDelay/8 }
