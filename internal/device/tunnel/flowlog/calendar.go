package flowlog

import (
	"cmp"
	"crypto/rand"
	"hash/crc32"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/core/policy"
)

// A calendar dates the notes of UDP sessions, in seconds that wrap round. With no hardware clock each boot counts from a start
// of its own. So a note from before a reboot looks years old, as one does after the clock has gone back.
type calendar struct {
	battery bool
	start   uint32
}

func newCalendar(m clock.Machine) calendar {
	return calendar{m.Battery, crc32.ChecksumIEEE([]byte(cmp.Or(m.BootID, rand.Text())))}
}

func (c calendar) date(now clock.Time) uint32 {
	if c.battery {
		return uint32(now.Wall.Unix())
	}
	return c.start + uint32(now.Boot/time.Second)
}

// convert turns the length of each session's silence into the date of its start, or that back into a length, in place.
func (c calendar) convert(notes []policy.Opening, now clock.Time) []policy.Opening {
	for i, o := range notes {
		if o.Talking() {
			notes[i].Silent = c.date(now) - o.Silent
		}
	}
	return notes
}
