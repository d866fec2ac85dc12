package path

import "time"

const (
	// A holder is slow if its answers take more than slowAfter, which is over a satellite's round trip.
	slowAfter = time.Second
	// maxLag bounds how long a holder can keep a search from turning to others, at three times this.
	maxLag = 4 * time.Second
	// lagFor is how long one answer speaks for a holder.
	lagFor = 20 * time.Second
)

// A lag is how long a holder lately took to answer a lookup.
type lag struct {
	trip, at time.Duration
	// asked is when the newest lookup left, or 0 if it has been answered.
	asked time.Duration
}

func (l *lag) answered(asked, now time.Duration) {
	l.trip, l.at = min(max(now-asked, 0), maxLag), now
	if asked == l.asked {
		l.asked = 0
	}
}

func (l *lag) get(now time.Duration) time.Duration {
	if now-l.at > lagFor {
		return 0
	}
	return l.trip
}

// next is when another lookup may leave. A slow holder gets one packet at a time,
// so the longer its queue, the more each packet asks.
func (l *lag) next(now time.Duration) time.Duration {
	if trip := l.get(now); trip > slowAfter && l.asked != 0 {
		return l.asked + 2*trip
	}
	return 0
}
