package overlay

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/network/timing"
)

// goneButTheFar has an order pass while nine in ten of the hubs' callers have gone, and the rest are on satellite links.
// It returns the hubs that said that they were late. One hub's uplink has a queue of some length meanwhile.
func goneButTheFar(t *testing.T, queue time.Duration) (late []string) {
	const hubs = 4
	w, all := roamers(t, hubs, 600)
	w.queues = map[*device]time.Duration{w.devices[0]: queue}
	for i, d := range all {
		d.off, w.queues[d] = i%10 != 0, 550*time.Millisecond+time.Duration(i)*time.Millisecond/2
	}
	w.drops = func(from, _ *device, s Send) bool { return s.Message.Kind == Ask && from.site >= hubs } // so that the hubs ask them all
	w.devices[1].sign()
	for range 4 * time.Second / timing.Grain {
		w.pass(timing.Grain)
		for _, hub := range lists.Filter(w.devices[:hubs], func(d *device) bool { return d.uplink.Level() > 0 }) {
			late = append(late, hub.name)
		}
	}
	slices.Sort(late)
	return slices.Compact(late)
}

func TestAHubIsNotLateBecauseOnlyFarCallersAnswer(t *testing.T) {
	if late := goneButTheFar(t, 0); len(late) > 0 {
		t.Errorf("%v said that they were", late)
	}
}

func TestAHubWithAQueueIsLateThoughOnlyFarCallersAnswer(t *testing.T) {
	if late := goneButTheFar(t, 400*time.Millisecond); !slices.Equal(late, []string{"d0-0"}) {
		t.Errorf("%v said that they were", late)
	}
}
