package lease

import (
	"slices"
	"time"

	"qmesh/internal/base/pace"
)

// The vouchers' clocks can all be slow and yet pass for set. So a device also ends access by its own clock, while
// something speaks for that clock. It stores no such ending, and starts no access by it.

type ownDate struct {
	// ahead is this device's clock while that is trusted and later than the vouchers', and otherwise 0.
	ahead origin
	// kept is the same while a battery speaks for it. It is stored, since the stored date is the vouchers'.
	kept origin
	// next is the earliest time at which the machine is asked about its clock again.
	next time.Duration
}

func (k *Keeper) heedOwnClock() {
	c, wall := &k.calendar, k.wallClock()
	if near(wall, c.own.ahead, leastStep) {
		wall = c.own.ahead
	}
	switch {
	case c.agreed == 0:
	case wall-c.agreed <= setSlack:
		c.own = ownDate{}
	case k.outlastedVouchers(wall):
		c.unsaved = c.unsaved || c.own.kept != wall
		c.own = ownDate{ahead: wall, kept: wall}
	case k.now.Boot >= c.own.next:
		if c.own = (ownDate{next: k.now.Boot + time.Second}); k.cfg.machineNow().Synchronised {
			c.own.ahead = wall
		}
	}
}

// nextOwnClock returns when to ask the machine again. Nothing announces a time server's first answer,
// so it is asked each second while that would end somebody's access.
func (k *Keeper) nextOwnClock() time.Duration {
	c := &k.calendar
	if unheeded := c.own.ahead == 0 && c.own.next != 0; !unheeded || len(c.coming) == 0 {
		return pace.Never
	}
	return max(c.own.next, k.now.Boot+min(c.coming[0].Time().Sub(k.now.Wall), 24*time.Hour))
}

// outlastedVouchers reports whether a battery has carried this clock on from an agreed date, and none keeps the vouchers'.
func (k *Keeper) outlastedVouchers(wall origin) bool {
	c, heard := &k.calendar, k.timekeeper.sightings
	carried := near(wall, c.own.kept, setSlack) || len(heard) > 0 && near(wall, c.expected, setSlack)
	return k.cfg.Machine.Battery && carried && !slices.ContainsFunc(heard, func(s sighting) bool { return s.clock.Wall != 0 })
}

// counted is the date that a battery is to count on from, beside the agreed one.
func (c *calendar) counted() origin {
	if c.agreed == 0 {
		return c.expected
	}
	return c.own.kept
}

func near(a, b, slack origin) bool { return max(a-b, b-a) <= slack }

// ownAhead returns by how much the clock that this device heeds is ahead of the vouchers', in whole minutes.
func (c *calendar) ownAhead() time.Duration {
	if c.own.ahead == 0 {
		return 0
	}
	return time.UnixMilli(int64(c.own.ahead)).Sub(time.UnixMilli(int64(c.agreed))).Round(time.Minute)
}
