package lease

import (
	"testing"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
)

func TestOnlyADiskThatMayHaveMovedCountsFromItsArrival(t *testing.T) {
	t.Parallel()
	stored := wire.Encode(record{Version: recordVersion, BootID: "first", Boot: time.Hour})
	for name, c := range map[string]struct {
		stored []byte
		boot   string
		uptime time.Duration
		moved  bool
	}{
		"an upgrade":        {stored, "first", 3 * day, false},
		"a reboot":          {stored, "second", time.Minute, false},
		"a new device":      {nil, "first", 3 * day, false},
		"a running machine": {stored, "spare", 3 * day, true},
	} {
		if got := MayHaveMoved(c.stored, clock.Machine{BootID: c.boot}, clock.Time{Boot: c.uptime}); got != c.moved {
			t.Errorf("%s: %t", name, got)
		}
	}
}

// The gateway's own machine has stayed up while a copy stood in for it, and nothing on its disk says so.
func TestAGatewayThatReturnsFromAStandInEndsNoStoredLease(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	d, g := w.laptop(1), w.gateway(1)
	move(1, w.site(1)...)
	w.Run(time.Second)
	g.machine.BootID, g.booted = "its own machine", w.Now-2*long
	g.restart()
	d.boot()
	w.Run(2 * Settle)
	if left := d.keeper.Status(d.now()).Left; left < long*9/10 {
		t.Errorf("%v of the lease is left", left)
	}
}

func TestARebootedGatewayWithNoBatteryAgesASnapshotsLease(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 3, long)
	d, g := w.laptop(1), w.gateway(1)
	move(1, w.site(1)...)
	w.Run(time.Second)
	d.keeper, d.skew, g.machine.Battery = nil, time.Minute-long/4, false
	g.boot()
	w.Run(long / 4)
	d.boot()
	w.Run(2 * Settle)
	if left := d.keeper.Status(d.now()).Left; left > long*3/4 || left < long/2 {
		t.Errorf("%v of the lease is left", left)
	}
}
