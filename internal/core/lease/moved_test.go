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
