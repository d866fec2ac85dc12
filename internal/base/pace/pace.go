// Package pace spaces out the retries of unreliable messages. It is pure: all
// times are readings of clock.Time.Boot.
package pace

import (
	"math"
	"time"

	"qmesh/internal/base/wire"
)

// Never is the time of a wake-up that is not wanted.
const Never = time.Duration(math.MaxInt64)

// First is the wait before the first retry: a few ordinary round trips.
const First = 300 * time.Millisecond

// A Retry doubles the wait after each try. The zero value is due at once.
type Retry struct {
	tries int
	last  time.Duration
	turn  int
}

// Tries counts the tries since the last Reset.
func (r *Retry) Tries() int { return r.tries }

// Next returns when the next try is due, if no wait is to exceed limit.
func (r *Retry) Next(limit time.Duration) time.Duration {
	if r.tries == 0 {
		return 0
	}
	return r.last + min(First<<min(r.tries-1, 20), limit)
}

// Try reports whether a try is due, and if so counts it.
func (r *Retry) Try(now, limit time.Duration) bool {
	if now < r.Next(limit) {
		return false
	}
	r.tries, r.last = r.tries+1, now
	return true
}

// Reset makes a try due at once.
func (r *Retry) Reset() { r.tries = 0 }

// Hurry returns to the shortest wait, if the waits have grown long. Unlike Reset
// it is safe to call on a peer's word: it has effect once in several seconds.
func (r *Retry) Hurry() {
	if r.tries > 4 {
		r.tries = 1
	}
}

// Some returns up to n of keys, taking each in turn from one call to the next.
func (r *Retry) Some(keys []wire.Key, n int) []wire.Key {
	if len(keys) <= n {
		return keys
	}
	some := make([]wire.Key, n)
	for i := range some {
		some[i] = keys[(r.turn+i)%len(keys)]
	}
	r.turn = (r.turn + n) % len(keys)
	return some
}
