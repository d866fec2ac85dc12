package route_test

import (
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/proof/sim/simnet"
)

// behindBorders has a caller, and a box at a site whose gateway and two borders link to three hubs. Both are behind hard NATs.
func behindBorders(t *testing.T, test func(t *testing.T, w *world, caller, gateway, box *device)) {
	far := hard
	far.Delay = 150 * time.Millisecond
	specs := []spec{{0, true}, {1, true}, {2, true}, {site: 3}, {4, true}, {site: 4}, {site: 4}, {site: 4}}
	eachSeed(t, []simnet.Uplink{public, public, public, far, far}, specs, func(t *testing.T, w *world) {
		hubs, caller, gateway, box := w.devices[:3], w.devices[3], w.devices[4], w.devices[7]
		for i, hub := range hubs {
			w.link(hub, hubs[(i+1)%len(hubs)])
			w.link(caller, hub)
			w.link(gateway, hub)
		}
		for i, border := range w.devices[5:7] {
			w.link(border, gateway)
			w.link(border, hubs[i])
			w.link(box, border)
		}
		w.link(box, gateway)
		w.wait(20 * time.Second)
		test(t, w, caller, gateway, box)
	})
}

func TestANewTunnelFindsASiteWhoseGatewayIsDead(t *testing.T) {
	behindBorders(t, func(t *testing.T, w *world, caller, gateway, box *device) {
		gateway.host.Stop()
		began := w.Now()
		w.every(time.Second, func() { caller.send(box, packet.Handshakes, []byte("hello")) })
		w.until("the handshake arrives", func() bool { return box.inbox["hello"] == caller.key })
		if took := w.Now() - began; took > 4*time.Second {
			t.Errorf("its handshake took %v", took)
		}
	})
}

func TestAFlowKeepsTheRecordsOfItsSpareBorders(t *testing.T) {
	behindBorders(t, func(t *testing.T, w *world, caller, _, box *device) {
		w.flow(caller, box)
		w.wait(15 * time.Second)
		for range 90 {
			for _, border := range w.devices[5:7] {
				if _, known := caller.AddressesOf(border.key); len(known) == 0 {
					t.Fatalf("at %v it has no record of a border", w.Now())
				}
			}
			w.wait(time.Second)
		}
	})
}

func TestASparseFlowRepeatsAPacketThatDrewNoAcknowledgement(t *testing.T) {
	twoHubs(t, func(t *testing.T, w *world, a, b *device, _ func() *device) {
		for size := 100; size < 120; size++ {
			lost := size == 110
			b.deaf = func(_ route.Hop, pkt packet.Packet) bool {
				was := lost && pkt.Type == packet.Tunnel
				lost = lost && !was
				return was
			}
			data := a.tunnel(b, size)
			if w.wait(100 * time.Millisecond); b.inbox[data] == a.key {
				a.Acknowledged(w.Now(), b.key)
			}
			if w.wait(900 * time.Millisecond); b.inbox[data] != a.key {
				t.Errorf("packet %d never came", size)
			}
		}
	})
}

func TestASparseFlowDoubtsItsDirectPathAtItsSecondPacket(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, easy, easy}, []spec{{0, true}, {site: 1}, {site: 2}}, func(t *testing.T, w *world) {
		a, b := w.devices[1], w.devices[2]
		w.link(a, w.devices[0])
		w.link(b, w.devices[0])
		w.settle(a, b, route.Direct)
		for range 5 {
			a.tunnel(b, 100)
			b.tunnel(a, 100)
			w.wait(time.Second)
		}
		w.Cut([]*simnet.Host{a.host}, []*simnet.Host{b.host})
		a.tunnel(b, 101)
		w.wait(time.Second)
		a.tunnel(b, 102)
		if w.wait(time.Second / 2); a.routeTo(b).Kind != route.Relayed {
			t.Errorf("its route is %v", a.routeTo(b).Kind)
		}
	})
}

// The links tend only the connections to their own sources, and those only now and then.
func TestAFlowDialsAgainWhenItsNATForgetsTheConnection(t *testing.T) {
	walled := hard
	walled.NoUDP = true
	eachSeed(t, []simnet.Uplink{public, walled, hard}, []spec{{0, true}, {site: 1}, {site: 2}}, func(t *testing.T, w *world) {
		hub, a, b := w.devices[0], w.devices[1], w.devices[2]
		w.link(b, hub)
		a.links = route.Links{Sources: []wire.Key{hub.key}, Border: true}
		a.tellLinks()
		a.Try(w.Now(), hub.key, packet.Gossip, []byte("ask"), true)
		a.flush()
		silence := w.flow(a, b)
		w.wait(15 * time.Second)
		silence()
		a.host.Site().Renumber()
		w.wait(8 * time.Second)
		if got := silence(); got > 2*time.Second {
			t.Errorf("it was silent for %v", got)
		}
	})
}
