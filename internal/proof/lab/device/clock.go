package device

import (
	"sync"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/proof/lab/record"
)

// ClockState is how a device's clocks differ from the machine's. The runner
// keeps it, so that it outlasts the process.
type ClockState struct {
	Boot, Slept, Wall time.Duration
	Machine           clock.Machine
}

// A deviceClock is the machine's clock as one device sees it.
type deviceClock struct {
	mu    sync.RWMutex
	state ClockState
}

// Now implements clock.Clock.
func (c *deviceClock) Now() clock.Time {
	c.mu.RLock()
	defer c.mu.RUnlock()
	now := clock.System{}.Now()
	// Without its monotonic reading, Wall steps for comparisons too.
	return clock.Time{Boot: now.Boot + c.state.Boot, Slept: now.Slept + c.state.Slept, Wall: now.Wall.Round(0).Add(c.state.Wall)}
}

// Machine implements clock.Clock.
func (c *deviceClock) Machine() clock.Machine { return c.get().Machine }

func (c *deviceClock) get() ClockState {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state
}

func (c *deviceClock) set(state ClockState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state = state
}

// suspend stops the process until it is continued. Nobody can read the clock
// from then until it shows the sleep, which seems longer by skip.
// It returns the moment from which nobody could.
func (c *deviceClock) suspend(skip time.Duration) (record.Time, ClockState, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	began := record.Now()
	if err := stopSelf(); err != nil {
		return began, c.state, err
	}
	c.state.Slept += record.Now().Sub(began) + skip
	c.state.Boot += skip
	c.state.Wall += skip
	return began, c.state, nil
}
