// Package clock tells the time in a way that counts suspend, which Go's
// monotonic clock does not do on every system.
package clock

import "time"

// A Time is one reading of a device's clocks.
type Time struct {
	// Boot is the time since the machine started, suspend included. Nobody can
	// set it, so leases and timers use it.
	Boot time.Duration
	// Slept grows by the length of each suspend, or standstill if the clock is Watched, and jitters by microseconds.
	Slept time.Duration
	// Wall may be wrong by any amount, and may step.
	Wall time.Time
}

// A Clock reads the time. The lab supplies ones that step and sleep.
type Clock interface {
	Now() Time
	// Machine describes what the readings can be trusted for.
	Machine() Machine
}

// A Machine says whether readings from before a restart still mean anything.
type Machine struct {
	// BootID names the run of the machine that Boot counts from. Two readings
	// compare only under one id, and never under an empty one.
	BootID string
	// Battery is true if Wall comes from a hardware clock, and not from a time that
	// was saved at shutdown. If that clock lost power, Wall has gone back.
	Battery bool
	// Unset is true if neither a hardware clock nor a time server stands behind Wall, which may then have resumed where it stopped.
	Unset bool
	// Synchronised is true if a time server is known to stand behind Wall.
	Synchronised bool
	// Lag is the most by which the hardware clock may be behind Wall just now, as after `date -s`.
	// The next boot takes its time from that clock.
	Lag time.Duration
	// Missed is the most that the hardware clock may have fallen behind while the machine was off.
	Missed time.Duration
}

// System is this machine's clock.
type System struct{}

// Now implements Clock.
func (System) Now() Time {
	boot, wall := sinceBoot(), time.Now()
	return Time{Boot: boot, Slept: slept(boot, wall), Wall: wall}
}
