package session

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

// An rtt is how long this device's initiations have lately taken to be answered. It
// is long when a processor or a link is overloaded, and then repeats and further
// handshakes only lengthen the queue. Peers that are off don't count towards it.
type rtt struct {
	smoothed, at moment

	mu   sync.Mutex
	last time.Duration
}

// add caps a trip at twice the one before, so that one slow peer doesn't slow the rest.
func (l *rtt) add(trip, now time.Duration) {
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

func (l *rtt) get(now time.Duration) time.Duration {
	if now-l.at.get() > patience {
		return 0
	}
	return l.smoothed.get()
}

// spacing is the least time between an envelope and its repeat.
func (t *Table) spacing() time.Duration {
	if rtt := t.rtt.get(t.Uptime()); rtt >= slowAfter {
		return min(3*rtt, slowestRepeat)
	}
	return 0
}

// turnaround is that for a repeat that a peer's packet prompts. Its answer to the last copy may be in a longer queue than the packet was.
// Once no work waits, the slow trips are in the past.
func (t *Table) turnaround() time.Duration {
	if !t.backlog() {
		return min(t.spacing(), slowAfter)
	}
	return max(t.spacing(), 2*t.rtt.get(t.Uptime()))
}

// invitable is how many handshakes may be unanswered for this device to start one on request.
func (t *Table) invitable() int32 {
	if t.rtt.get(t.Uptime()) >= slowAfter {
		return maxUnanswered
	}
	return maxInvited
}
