// Package event holds what every part of the overlay shares during one call: the time, the membership,
// the surroundings, an alarm clock and an outbox. It decides nothing.
package event

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/timing"
)

// LongAgo is before any reading of the clock.
const LongAgo = time.Duration(math.MinInt64 / 2)

// A Context is that of the call in progress. The parts only read its fields.
type Context struct {
	Now    time.Duration
	View   *view.View
	Around directory.Surroundings
	// MovedAt is when the device started or last moved.
	MovedAt time.Duration
	Rand    *rand.Rand

	alarm, soonest time.Duration
	sends          []datagram.Send
}

// New returns a Context whose alarm is due.
func New(now time.Duration, v *view.View, random *rand.Rand) *Context {
	return &Context{Now: now, View: v, MovedAt: now, Rand: random, alarm: now}
}

// Wake asks for a tick. One that is due at once waits a moment, to serve all that come together.
func (c *Context) Wake(at time.Duration) {
	c.alarm, c.soonest = min(c.alarm, max(at, c.Now+timing.Grain)), min(c.soonest, at)
}

// Soonest returns the first time for which some work asks for a tick, or pace.Never.
func (c *Context) Soonest(work func()) time.Duration {
	c.soonest = pace.Never
	work()
	return c.soonest
}

// Due reports whether a time has come, and otherwise arranges to wake for it.
func (c *Context) Due(at time.Duration) bool {
	if at > c.Now {
		c.Wake(at)
	}
	return at <= c.Now
}

// Alarm is when the next tick is due.
func (c *Context) Alarm() time.Duration { return c.alarm }

// ClearAlarm begins a tick, in which each part asks again for the times that it needs.
func (c *Context) ClearAlarm() { c.alarm = pace.Never }

// Send puts a datagram in the outbox, unless its receiver is barred.
func (c *Context) Send(to wire.Key, m datagram.Message, way datagram.Way) {
	if !c.View.IsBarred(to) {
		c.sends = append(c.sends, datagram.Send{To: to, Message: m, Way: way})
	}
}

// Drain empties the outbox.
func (c *Context) Drain() (sends []datagram.Send) {
	sends, c.sends = c.sends, nil
	return sends
}

// Near reports whether a key has been heard on this LAN.
func (c *Context) Near(key wire.Key) bool { return Among(c.Around.Nearby, key) }

// Member reports whether this device is one.
func (c *Context) Member() bool {
	_, member := c.View.Member(c.View.Self)
	return member
}

// M is one more than the number of lying vouchers that links must get round.
func (c *Context) M() int { return max(c.View.Roster.Authority().M(), 2) }

// InLargeMesh reports whether devices must take turns at what would otherwise swamp a hub.
func (c *Context) InLargeMesh() bool { return c.View.Roster.Len() > timing.LargeMesh }

// Usable returns some keys without this device's and barred ones.
func (c *Context) Usable(keys []wire.Key) []wire.Key {
	return slices.DeleteFunc(slices.Clone(keys), func(key wire.Key) bool { return key == c.View.Self || c.View.IsBarred(key) })
}

// Among reports whether a sorted list holds a key.
func Among(sorted []wire.Key, key wire.Key) bool {
	_, found := slices.BinarySearchFunc(sorted, key, wire.Key.Compare)
	return found
}
