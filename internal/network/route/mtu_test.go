package route_test

import (
	"testing"
	"time"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/timing"
	"qmesh/internal/proof/sim/simnet"
)

func TestOneMiddlingPacketFindsANarrowedPath(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, hard}, []spec{{0, true}, {site: 1}}, func(t *testing.T, w *world) {
		hub, a := w.devices[0], w.devices[1]
		w.link(a, hub)
		w.settle(a, hub, route.Direct)
		const size, mtu = 800, 576
		hub.deaf = func(_ route.Hop, pkt packet.Packet) bool { return pkt.Size() > mtu }
		a.tunnel(hub, size)
		if w.wait(2 * timing.MTUCheck); a.routeTo(hub).MaxPacket > mtu {
			t.Error("the next will not be split")
		}
	})
}

// TCP sends nothing more until its timer fires, which has doubled at each loss.
func TestATunnelsLastPacketCrossesSoonAfterAFarPathNarrows(t *testing.T) {
	far := hard
	far.Delay = 300 * time.Millisecond
	eachSeed(t, []simnet.Uplink{public, far}, []spec{{0, true}, {site: 1}}, func(t *testing.T, w *world) {
		hub, a := w.devices[0], w.devices[1]
		w.link(a, hub)
		w.settle(a, hub, route.Direct)
		const size, mtu = 1300, 1200
		for range 50 {
			a.tunnel(hub, size)
			w.wait(100 * time.Millisecond)
		}
		hub.deaf = func(_ route.Hop, pkt packet.Packet) bool { return pkt.Size() > mtu && a.routeTo(hub).MaxPacket > mtu }
		last := a.tunnel(hub, size-1)
		if w.wait(timing.MTUCheck + 3*time.Second); hub.inbox[last] != a.key {
			t.Errorf("it has not come, and packets are split at %d bytes", a.routeTo(hub).MaxPacket)
		}
	})
}
