package replica

import "time"

// An allowance is the time from which something that is limited to once a second may
// next be done. Unused seconds add up to a burst. The zero value allows it now.
type allowance time.Duration

func (a *allowance) spend(now time.Duration, burst int) {
	*a = allowance(min(max(time.Duration(*a), now-time.Duration(burst)*time.Second), now) + time.Second)
}
