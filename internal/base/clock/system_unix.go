//go:build linux || darwin

package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

var startBoot, startWall = sinceBoot(), time.Now()

func sinceBoot() time.Duration {
	var ts unix.Timespec
	if err := readSuspendClock(&ts); err != nil {
		panic(err)
	}
	return time.Duration(ts.Nano())
}

// slept relies on Go's monotonic clock standing still during suspend.
func slept(boot time.Duration, now time.Time) time.Duration {
	return boot - startBoot - now.Sub(startWall)
}
