package lease

import (
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/core/view"
)

func TestANewDeviceWarnsOnlyOnceItsFirstLeaseIsOverdue(t *testing.T) {
	t.Parallel()
	for wait, want := range map[time.Duration][]view.Kind{firstPatience / 2: {view.Leased}, 2 * firstPatience: {view.Lapsed, view.Leased}} {
		w := newWorld(t, 7, 3, long)
		d := w.laptop(1)
		move(1, d)
		d.stored, d.events = Stored{}, nil
		d.boot()
		d.restart() // as after an import with no daemon
		w.Run(wait)
		if said := d.keeper.Status(d.now()).Warnings(); len(said) != 1 || !strings.Contains(said[0], "has not had a lease yet") {
			t.Errorf("after %v it says %q", wait, said)
		}
		move(0, d)
		w.wantLeases(t, time.Minute, d)
		if w.Run(time.Second); !slices.Equal(d.events, want) {
			t.Errorf("after %v: events %v, want %v", wait, d.events, want)
		}
		move(1, d)
		d.machine.Battery = false
		if d.boot(); d.keeper.Status(d.now()).Awaited {
			t.Error("a reboot has made it forget that it had a lease")
		}
	}
}
