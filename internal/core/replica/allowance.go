package replica

import (
	"time"

	"qmesh/internal/base/wire"
)

// An allowance is the time at which something that may happen once in each period is paid for.
// Unused periods add up to a burst.
type allowance time.Duration

const (
	period = 2 * time.Second
	// maxOwed keeps a burst from ending at each short pause in it.
	maxOwed = 2 * period
)

// spend counts one more, and reports whether it was within the allowance.
func (a *allowance) spend(now time.Duration, burst int) (within bool) {
	paidAt := max(time.Duration(*a), now-time.Duration(burst)*period)
	*a = allowance(min(paidAt+period, now+maxOwed))
	return paidAt <= now
}

// longestHold bounds how long anything waits once its allowance is spent.
const longestHold = 3 * time.Second

// holdOf is that time for one device. It differs for each, so that they do not all act together.
func holdOf(self wire.Key) time.Duration {
	return longestHold - time.Second*time.Duration(self[0])/256
}
