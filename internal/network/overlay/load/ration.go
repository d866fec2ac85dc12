package load

import (
	"time"

	"qmesh/internal/network/directory"
	"qmesh/internal/network/timing"
)

const (
	// A hub that relays under leastRelayed bytes a second cannot be full of them.
	leastRelayed = 16_000
	// One that relays more makes soundings checks a second.
	soundings = 2
	// leastRation still carries a terminal or a form.
	leastRation = 4000
	// If the hub stays full for mostFutile intervals at that, the flood is one that it cannot see.
	// Only the other members would then be held back. So the ration is lifted, and rests for ever longer, from firstRest to mostRest.
	mostFutile          = 3
	firstRest, mostRest = 20 * time.Second, 5 * time.Minute
)

// A ration is how many bytes of tunnel data a hub relays each second for any one member. It is the same
// for all, so the heaviest senders give way first. There is none unless relayed data has kept the uplink full.
type ration struct {
	bytes int
	// relayed is how many bytes a second the hub was given to relay, up to relayedAt. filled is how many that was when the ration began.
	relayed, filled int
	relayedAt       time.Duration
	// swamped is set if two thirds of all came from senders that no ration slows. A full link loses a third, so those alone would fill it.
	swamped bool
	// wasFull is the gauge's last word. One interval is too little, since answers that a new queue has only delayed count as lost in it.
	wasFull bool
	// futile counts the intervals in which the least ration has left the hub full, since its queue was short.
	futile int
	rest   timing.Backoff
}

func (r *ration) note(now time.Duration, given directory.Relayed) {
	r.relayed, r.relayedAt, r.swamped = int(given.Heeding), now, given.Heedless > 2*given.Heeding
}

func (r *ration) relaysMuch(now time.Duration) bool {
	return r.relayed >= leastRelayed && now-r.relayedAt <= 2*GaugeFor
}

// tend follows the gauge's interval, and reports whether the ration has changed. It ends once it would let one member send twice what filled the hub.
func (r *ration) tend(now time.Duration, g *gauge) (changed bool) {
	was, full := r.bytes, g.full()
	switch {
	case r.swamped && full:
		r.bytes = 0
	case r.bytes == 0:
		if full && r.wasFull && r.relaysMuch(now) && now >= r.rest.At {
			r.bytes, r.filled, r.futile = r.relayed/2, r.relayed, 0
		}
	case r.bytes < 2*leastRation && (full || g.nearlyFull()):
		if r.bytes, r.futile = leastRation, r.futile+1; r.futile == mostFutile {
			r.bytes = 0
			r.rest.Take(now, firstRest, mostRest)
		}
	case full:
		r.bytes = max(r.bytes/2, leastRation)
	case g.nearlyFull():
		r.bytes = max(r.bytes*3/4, leastRation)
	case r.bytes >= 2*r.filled:
		r.bytes = 0
	case g.queued():
		r.bytes += r.bytes / 32
	default:
		r.bytes += r.bytes / 4
		if g.answers > 0 {
			r.futile, r.rest = 0, timing.Backoff{}
		}
	}
	r.wasFull = full
	return r.bytes != was
}
