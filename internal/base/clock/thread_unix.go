//go:build linux || darwin

package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// ThreadTime returns the processor time that the calling thread has used. Two
// readings compare only if the goroutine stays locked to its thread between them.
func ThreadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // both systems have this clock
	return time.Duration(t.Nano())
}
