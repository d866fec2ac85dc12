package tunnel

import (
	"sync"
	"time"
)

const (
	// slowAfter is more than a satellite's round trip.
	slowAfter = time.Second
	// slowestRepeat leaves room for a repeat within patience.
	slowestRepeat = 2 * patience / 3
)

// A lag is how long this device's initiations have lately taken to be answered. It
// is long when a processor or a link is overloaded, and then repeats and further
// handshakes only lengthen the queue. Peers that are off don't count towards it.
type lag struct {
	smoothed, at moment

	mu   sync.Mutex
	last time.Duration
}

// add caps a trip at twice the one before, so that one slow peer doesn't slow the rest.
func (l *lag) add(trip, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now-l.at.get() > patience {
		l.last = 0
	}
	trip = min(max(trip, 0), 2*max(l.last, slowAfter), patience)
	l.smoothed.set((3*l.get(now) + trip) / 4)
	l.at.set(now)
	l.last = trip
}

func (l *lag) get(now time.Duration) time.Duration {
	if now-l.at.get() > patience {
		return 0
	}
	return l.smoothed.get()
}

// spacing is the least time between a note and its repeat.
func (t *Tunnel) spacing() time.Duration {
	if lag := t.lag.get(t.uptime()); lag >= slowAfter {
		return min(3*lag, slowestRepeat)
	}
	return 0
}

// invitable is how many handshakes may be unanswered for this device to start one on request.
func (t *Tunnel) invitable() int32 {
	if t.lag.get(t.uptime()) >= slowAfter {
		return maxUnanswered
	}
	return maxInvited
}
