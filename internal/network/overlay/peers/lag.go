package peers

import (
	"time"

	"qmesh/internal/network/timing"
)

// A batch is so many answers from off site. It counts only if they came within batchWithin.
const batchOf, batchWithin = 64, time.Second

// A lag is how long a hub's answers are waiting in its own queues. If even the quickest of a batch is late, the hub is behind,
// and not its callers. Asking them again, or giving them up, would only add to its work.
type lag struct {
	// These are of the batch that is being gathered.
	answers         int
	began, quickest time.Duration
	// No timeout is shorter than least, until some time.
	least, until time.Duration
}

func (l *lag) answered(now, took time.Duration) {
	if l.answers == 0 || now-l.began > batchWithin {
		l.answers, l.began, l.quickest = 0, now, took
	}
	if l.answers, l.quickest = l.answers+1, min(l.quickest, took); l.answers < batchOf {
		return
	}
	l.answers, l.least, l.until = 0, timing.RTT(l.quickest).Timeout(), 0
	if l.quickest > timing.MinTimeout {
		l.until = now + max(timing.MinTimeout, 2*(now-l.began)) // by when the next batch should be whole
	}
}
