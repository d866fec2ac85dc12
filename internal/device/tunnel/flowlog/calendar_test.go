package flowlog

import (
	"testing"
	"time"

	"qmesh/internal/base/clock"
)

func TestANoteAgesWhileNoDaemonRuns(t *testing.T) {
	const day, unknown = 24 * 60 * 60, 0
	at := func(boot, wall int64) clock.Time {
		return clock.Time{Boot: time.Duration(boot) * time.Second, Wall: time.Unix(1e9+wall, 0)}
	}
	for name, c := range map[string]struct {
		machine clock.Machine
		now     clock.Time
		want    uint32
	}{
		"a restart":                {clock.Machine{BootID: "first"}, at(230, 0), 200},
		"a reboot":                 {clock.Machine{BootID: "second", Battery: true}, at(20, 50), 50},
		"a reboot with no battery": {clock.Machine{BootID: "second"}, at(31, 1), unknown},
		"a clock that went back":   {clock.Machine{BootID: "second", Battery: true}, at(31, -5), unknown},
	} {
		noted := newCalendar(clock.Machine{BootID: "first", Battery: c.machine.Battery}).date(at(30, 0))
		age := newCalendar(c.machine).date(c.now) - noted
		if known := age < day; known != (c.want != unknown) || known && age != c.want {
			t.Errorf("after %s the note is %d s old", name, age)
		}
	}
}
