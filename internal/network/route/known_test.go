package route_test

import (
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/timing"
	"qmesh/internal/proof/sim/simnet"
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

// So is this. Only a packet over packet.SafeSize, or eight smaller ones, have a path measured again.
func TestKnownBugAFewMiddlingPacketsDoNotFindANarrowedPath(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, hard}, []spec{{0, true}, {site: 1}}, func(t *testing.T, w *world) {
		hub, a := w.devices[0], w.devices[1]
		w.link(a, hub)
		w.settle(a, hub, route.Direct)
		const size, mtu = 800, 576
		hub.deaf = func(_ route.Hop, pkt packet.Packet) bool { return pkt.Size() > mtu }
		for range 5 {
			a.tunnel(hub, size)
			w.wait(timing.MTUCheck)
		}
		if a.routeTo(hub).MaxPacket < size {
			t.Error("the bug is gone: they are split")
		}
	})
}
