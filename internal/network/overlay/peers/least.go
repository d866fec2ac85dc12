package peers

import (
	"time"

	"qmesh/internal/network/timing"
)

// A least round trip is forgotten between one and two leastLasts after it was last seen, since a line may have been replaced by a slower one.
const leastLasts = 10 * time.Minute

// A Least is the quickest of some recent round trips: those since a time, and those of the period before. Queues do not show in it.
type Least struct{ latest, earlier, since time.Duration }

// Unmeasured is the Least of no round trips.
var Unmeasured = Least{latest: timing.AnswerWithin, earlier: timing.AnswerWithin}

// Value is the round trip, if it is Known.
func (l *Least) Value() time.Duration { return min(l.latest, l.earlier) }

// Known reports whether there has been one.
func (l *Least) Known() bool { return l.Value() < timing.AnswerWithin }

// Note takes in a round trip.
func (l *Least) Note(took time.Duration) { l.latest = min(l.latest, took) }

// Age begins a new period with a round trip, if that is due.
func (l *Least) Age(now, took time.Duration) {
	if now-l.since >= leastLasts {
		*l = Least{latest: took, earlier: l.latest, since: now}
	}
}
