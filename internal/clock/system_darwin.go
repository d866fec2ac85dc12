package clock

import "golang.org/x/sys/unix"

// On Darwin CLOCK_MONOTONIC runs during sleep.
const suspendClock = unix.CLOCK_MONOTONIC

// Machine implements Clock. Every Mac has a battery-backed clock.
func (System) Machine() Machine {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return Machine{BootID: id, Battery: true}
}
