// Package clocktest has a clock for tests that run in virtual time.
package clocktest

import (
	"time"

	"qmesh/internal/base/clock"
)

// A Clock goes only by package time. In a synctest bubble, clock.System takes a busy machine for one that has slept.
type Clock struct{ booted time.Time }

// New returns the clock of a machine that has just booted.
func New() Clock { return Clock{time.Now()} }

// Now implements clock.Clock.
func (c Clock) Now() clock.Time { return clock.Time{Wall: time.Now(), Boot: time.Since(c.booted)} }

// Machine implements clock.Clock.
func (Clock) Machine() clock.Machine { return clock.Machine{} }
