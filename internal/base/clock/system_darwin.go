package clock

import "golang.org/x/sys/unix"

// On Darwin CLOCK_MONOTONIC runs during sleep.
func readSuspendClock(ts *unix.Timespec) error { return unix.ClockGettime(unix.CLOCK_MONOTONIC, ts) }

// Machine implements Clock. Nothing here shows where Wall came from after the
// battery ran flat, so a stored lease doesn't count across a reboot.
func (System) Machine() Machine {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return Machine{BootID: id}
}
