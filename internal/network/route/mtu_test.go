package route_test

import (
	"testing"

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
