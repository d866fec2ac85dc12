package directory

import (
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/timing"
)

// A delay is how long this device's lookups have lately taken to be answered. It is long when the holders are
// overloaded, and more lookups then only lengthen their queues. A holder that is off does not count towards it.
type delay struct {
	smoothed, last time.Duration
	// at is when the last answer came.
	at time.Duration
	// answered holds that time for each voucher.
	answered map[wire.Key]time.Duration
}

// measure takes the time that an answer echoes. A sample counts for at most twice the one before,
// so that one slow holder among quick ones changes little.
func (l *delay) measure(holder wire.Key, asked, now time.Duration) {
	sample := now - asked
	if sample < 0 || sample > timing.AnswerWithin {
		return
	}
	if now-l.at > timing.AnswerWithin {
		*l = delay{}
	}
	if l.answered == nil {
		l.answered = map[wire.Key]time.Duration{}
	}
	l.answered[holder] = now
	l.last = min(sample, max(2*l.last, timing.MinTimeout))
	l.smoothed, l.at = l.smoothed+(l.last-l.smoothed)/4, now
}

// current is 0 if no lookup was answered lately.
func (l *delay) current(now time.Duration) time.Duration {
	if now-l.at > timing.AnswerWithin {
		return 0
	}
	return l.smoothed
}

// gather is the pause between two rounds of lookups. A holder whose queue is long then gets many in one datagram.
func (l *delay) gather(now time.Duration) time.Duration {
	const twoSatellites = 1300 * time.Millisecond
	return min(max(l.current(now)-twoSatellites, timing.Gather), timing.MaxTimeout)
}

// Patience is how long a lookup should be left unanswered before another is made for the same key.
func (d *Directory) Patience() time.Duration { return min(3*d.delay.current(d.now), timing.Persist) }

// Expects follows LookUp. It reports whether key is being asked of a holder that has lately answered. Any other may be off.
func (d *Directory) Expects(key wire.Key) bool {
	return slices.ContainsFunc(d.wants, func(l lookupAt) bool {
		return d.answers(l.holder) && slices.ContainsFunc(l.wants, func(w want) bool { return w.Key == key })
	})
}

// FirstHolderAnswers reports whether the voucher that is asked first for a key's record has lately answered.
func (d *Directory) FirstHolderAnswers(key wire.Key) bool {
	holders := d.holders(key)
	return len(holders) > 0 && d.answers(holders[0])
}

func (d *Directory) answers(holder wire.Key) bool {
	at, ok := d.delay.answered[holder]
	return ok && d.now-at <= timing.AnswerWithin
}
