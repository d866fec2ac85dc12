package route_test

import (
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/timing"
	"qmesh/internal/proof/sim/simnet"
)

// The restart is too quick for anyone to find the hub silent.
func TestAHubThatRestartsWithNoCacheIsToldAgainWhereDevicesAre(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, hard, hard}, []spec{{0, true}, {site: 1}, {site: 1}, {site: 2}}, func(_ *testing.T, w *world) {
		hub, border, box, visitor := w.devices[0], w.devices[1], w.devices[2], w.devices[3]
		w.link(border, hub)
		w.link(box, border)
		w.link(visitor, hub)
		w.wait(10 * time.Minute)
		hub.Node = route.New(hub.cfg, w.Now())
		program{hub}.Moved()
		hub.tellLinks()
		w.wait(20 * time.Second)
		w.settle(visitor, box, route.Relayed)
	})
}

func TestASiteIsCalledThroughTheOneBorderThatHasAHub(t *testing.T) {
	specs := []spec{{0, true}, {site: 2}, {site: 1}, {site: 1}, {site: 1}, {site: 1}, {site: 1}}
	eachSeed(t, []simnet.Uplink{public, hard, hard}, specs, func(_ *testing.T, w *world) {
		hub, visitor, box, tethered, borders := w.devices[0], w.devices[1], w.devices[2], w.devices[3], w.devices[4:]
		w.link(visitor, hub)
		for _, border := range borders {
			w.link(border, hub)
			w.link(box, border)
		}
		w.wait(time.Minute)
		for _, border := range borders {
			border.deaf = func(from route.Hop, _ packet.Packet) bool {
				return from.Addr.Addr() == hub.host.Endpoint(simnet.Port).Addr()
			}
		}
		w.link(tethered, hub)
		w.wait(20 * time.Second)
		w.settle(visitor, box, route.Relayed)
	})
}

// twoHubs has two devices behind hard NATs, each linked to both hubs. relay is the hub that a's packets to b cross.
func twoHubs(t *testing.T, test func(t *testing.T, w *world, a, b *device, relay func() *device)) {
	eachSeed(t, []simnet.Uplink{public, public, hard, hard}, []spec{{0, true}, {1, true}, {site: 2}, {site: 3}}, func(t *testing.T, w *world) {
		a, b := w.devices[2], w.devices[3]
		for _, hub := range w.devices[:2] {
			w.link(a, hub)
			w.link(b, hub)
		}
		w.wait(10 * time.Second)
		w.settle(a, b, route.Relayed)
		test(t, w, a, b, func() *device { return w.device(a.routeTo(b).Relay) })
	})
}

func TestATunnelLeavesARemovedRelayAndLosesNothing(t *testing.T) {
	twoHubs(t, func(t *testing.T, w *world, a, b *device, relay func() *device) {
		barred := map[wire.Key]struct{}{relay().key: {}}
		a.cfg.View().Barred, b.cfg.View().Barred = barred, barred
		data := a.tunnel(b, 100)
		if w.wait(timing.MinTimeout); b.inbox[data] != a.key {
			t.Error("the next packet was lost")
		}
	})
}

// The receiver only sends keepalives, and answers none of the sender's notes.
func TestAOneWayFlowBlamesNoRelay(t *testing.T) {
	twoHubs(t, func(t *testing.T, w *world, a, b *device, relay func() *device) {
		w.every(100*time.Millisecond, func() { a.tunnel(b, 100) })
		w.every(time.Second, func() { a.send(b, packet.Handshakes, []byte("check")) })
		w.every(timing.TunnelReply, func() { b.tunnel(a, 32) })
		w.wait(2 * time.Second)
		for first := relay(); w.Now() < time.Minute; w.wait(time.Second) {
			if relay() != first {
				t.Fatal("it has left a relay that works")
			}
		}
	})
}

func TestRelaysThatHaveAllBeenBlamedTakeTurns(t *testing.T) {
	twoHubs(t, func(_ *testing.T, w *world, a, b *device, relay func() *device) {
		var data string
		size := 100
		w.every(100*time.Millisecond, func() { data = a.tunnel(b, size) })
		for range 4 {
			bad := relay()
			w.devices[0].deaf, w.devices[1].deaf = nil, nil
			bad.deaf = func(_ route.Hop, pkt packet.Packet) bool { return pkt.Type == packet.Tunnel }
			size++
			w.wait(timing.TunnelReply)
			w.until("packets pass", func() bool { return b.inbox[data] == a.key })
			b.tunnel(a, 32)
			w.wait(time.Second / 2)
		}
	})
}

// The site's router lets only the gateway out.
func TestABorderThatNoHubAnswersCallsThroughItsGateway(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, hard, hard}, []spec{{0, true}, {1, true}, {site: 1}, {site: 2}}, func(_ *testing.T, w *world) {
		hub, gateway, border, laptop := w.devices[0], w.devices[1], w.devices[2], w.devices[3]
		w.link(gateway, hub)
		w.link(border, gateway)
		w.link(border, hub)
		w.link(laptop, hub)
		border.deaf = func(from route.Hop, _ packet.Packet) bool {
			return from.Addr.Addr() == hub.host.Endpoint(simnet.Port).Addr()
		}
		w.wait(time.Minute)
		w.settle(border, laptop, route.Relayed)
	})
}

// The hub probes the path by which the first message came, which shows nothing of the second or its answer.
func TestAProbeByUDPDoesNotCallOffAMessagesCopyByTCP(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, easy}, []spec{{0, true}, {site: 1}}, func(t *testing.T, w *world) {
		hub, laptop := w.devices[0], w.devices[1]
		laptop.deaf = func(from route.Hop, pkt packet.Packet) bool { return from.Stream == 0 && pkt.Channel == packet.Replica }
		hub.deaf = laptop.deaf
		laptop.Try(w.Now(), hub.key, packet.Gossip, []byte("hello"), false)
		laptop.Try(w.Now(), hub.key, packet.Replica, []byte("wide"), true)
		laptop.flush()
		w.until("the copy by TCP arrives", func() bool { return hub.inbox["wide"] == laptop.key })
	})
}
