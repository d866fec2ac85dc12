package route_test

import (
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/timing"
)

// This is expected to fail: it passes while the bug shows. Nothing is taken from a removed device, and no datagram is kept to be sent again.
func TestKnownBugWhatIsOnItsWayThroughARemovedRelayIsLost(t *testing.T) {
	twoHubs(t, func(t *testing.T, w *world, a, b *device, relay func() *device) {
		barred := map[wire.Key]struct{}{relay().key: {}}
		data := a.tunnel(b, 100)
		a.cfg.View().Barred, b.cfg.View().Barred = barred, barred
		if w.wait(timing.MinTimeout); b.inbox[data] == a.key {
			t.Error("the bug is gone: the packet arrived")
		}
	})
}
