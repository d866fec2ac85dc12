package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// On Darwin CLOCK_MONOTONIC runs during sleep.
func readSuspendClock(ts *unix.Timespec) error { return unix.ClockGettime(unix.CLOCK_MONOTONIC, ts) }

// Machine implements Clock. A value that cannot be read leaves the safe answer.
func (System) Machine() Machine {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	powered, _ := unix.SysctlUint32("kern.monotonicclock") // the hardware clock's own count of seconds, which nobody can set
	return Machine{BootID: id, Battery: ranWhileOff(time.Duration(powered)*time.Second, sinceBoot())}
}
