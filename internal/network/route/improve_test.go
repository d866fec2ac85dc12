package route_test

import (
	"testing"
	"time"

	"qmesh/internal/network/route"
	"qmesh/internal/proof/sim/simnet"
)

// The end that was called has no record of the caller to punch by, and a check of its relay can overtake the caller's punch.
func TestBothEndsLeaveTheRelayWheneverTheCalledOneAnswers(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 20*hop; delay += hop / 2 {
		w := newWorld(t, 0, []simnet.Uplink{public, easy, easy}, []spec{{0, true}, {site: 1}, {site: 2}})
		hub, caller, called := w.devices[0], w.devices[1], w.devices[2]
		w.link(caller, hub)
		w.link(called, hub)
		w.every(100*time.Millisecond, func() { caller.tunnel(called, 100) })
		w.until("the call arrives", func() bool { return called.routeTo(caller).Kind != route.None })
		w.wait(delay)
		w.every(100*time.Millisecond, func() { called.tunnel(caller, 100) })
		w.wait(5 * time.Second)
		if there, back := caller.routeTo(called).Kind, called.routeTo(caller).Kind; there != route.Direct || back != route.Direct {
			t.Errorf("with an answer after %v the route is %v there, and %v back", delay, there, back)
		}
	}
}
