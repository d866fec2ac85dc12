package route_test

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/lan"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/proof/sim/simnet"
)

// crowded has laptops that each send their gateway a flow that gets no replies, and a session's check every few seconds.
func crowded(t *testing.T, size int) (w *world, gateway *device, laptops []*device) {
	w = newWorld(t, 1, []simnet.Uplink{public}, append([]spec{{0, true}}, make([]spec, size)...))
	gateway, laptops = w.devices[0], w.devices[1:]
	w.crowd(gateway, laptops)
	return w, gateway, laptops
}

func (w *world) crowd(gateway *device, laptops []*device) {
	w.wait(3 * time.Second)
	for _, d := range laptops {
		w.every(250*time.Millisecond, func() { d.tunnel(gateway, 100) })
		w.every(8*time.Second, func() { d.send(gateway, packet.Handshakes, nil) })
		w.wait(8 * time.Second / time.Duration(len(laptops)))
	}
	w.wait(35 * time.Second)
}

func TestACrowdSharesOnePaceOfProbes(t *testing.T) {
	t.Parallel()
	for _, size := range []int{20, 60, 200} {
		w, gateway, _ := crowded(t, size)
		gateway.sent = nil
		w.wait(30 * time.Second)
		if rate := gateway.count(packet.Probes) / 30; rate == 0 || rate > 25 {
			t.Errorf("the gateway of %d answers %d probes a second", size, rate)
		}
	}
}

// At a large site, a gateway that can already reach a device does not hear at once of each new border.
func TestALargeSitePacesItsRecordsAndItsChoices(t *testing.T) {
	t.Parallel()
	const size = 150
	w := newWorld(t, 1, []simnet.Uplink{public, public}, append([]spec{{0, true}, {1, true}}, make([]spec, size)...))
	gateway, hub, laptops := w.devices[0], w.devices[1], w.devices[2:]
	w.wait(3 * time.Second)
	for _, d := range laptops {
		d.links.Sources = []wire.Key{gateway.key}
		d.tellLinks()
	}
	w.wait(30 * time.Second)
	gateway.sent = nil
	w.link(laptops[0], hub)
	w.wait(3 * time.Second)
	atOnce := gateway.count(packet.Records)
	if w.wait(30 * time.Second); atOnce > size/10 || gateway.count(packet.Records) < size {
		t.Errorf("the gateway took %d records at once, and %d in the end", atOnce, gateway.count(packet.Records))
	}

	reports, from := 0, route.Hop{Addr: laptops[0].host.Endpoint(simnet.Port)}
	for i := range 100 {
		newcomer := lan.New(keyOf(1000+i), wire.Hash{}, gateway.cfg.Rand)
		gateway.Receive(w.Now(), from, newcomer.Beacon(lan.AskNobody, 0))
		if w.wait(10 * time.Millisecond); gateway.Flush().Changed {
			reports++
		}
	}
	if reports == 0 || reports > 10 {
		t.Errorf("a hundred arrivals in a second had it choose its links %d times", reports)
	}
}

func TestALargeSiteNeitherForgetsNorBesiegesASilentGateway(t *testing.T) {
	t.Parallel()
	const size = 200
	w := newWorld(t, 1, []simnet.Uplink{public}, append([]spec{{0, true}}, make([]spec, size)...))
	gateway, asked := w.devices[0], 0
	w.wait(3 * time.Second)
	gateway.deaf = func(route.Hop, packet.Packet) bool { asked++; return true }
	for _, d := range w.devices[1:] {
		w.every(time.Second, func() { d.tunnel(gateway, 100) })
	}
	w.wait(time.Minute)
	for _, d := range w.devices[1:] {
		if !slices.Contains(d.Surroundings().Nearby, gateway.key) {
			t.Fatal("a laptop has forgotten it")
		}
	}
	if asked > 20*size {
		t.Errorf("it was sent %d packets in a minute", asked)
	}
}

func TestALaptopThatIsCutFromACrowdedServerFindsARelay(t *testing.T) {
	t.Parallel()
	for size, limit := range map[int]time.Duration{20: 3 * time.Second, 120: 20 * time.Second} {
		w := newWorld(t, 1, []simnet.Uplink{public}, append([]spec{{0, true}}, make([]spec, 1+size)...))
		gateway, server, laptop := w.devices[0], w.devices[1], w.devices[2]
		w.link(server, gateway)
		w.link(laptop, gateway)
		w.crowd(server, w.devices[2:])
		server.deaf = func(from route.Hop, _ packet.Packet) bool { return from.Addr == laptop.host.Endpoint(simnet.Port) }
		cut := w.Now()
		for ; laptop.routeTo(server).Kind != route.Relayed; w.wait(100 * time.Millisecond) {
			if w.Now()-cut > limit {
				t.Fatalf("among %d, its route is still %v", size, laptop.routeTo(server).Kind)
			}
		}
		t.Logf("among %d it took %v", size, w.Now()-cut)
	}
}

// Its session ended while the gateway was down, so it sends only a handshake, and that only in its turn.
func TestALaptopsLastHandshakeReachesACrowdedGatewayAsItReturns(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, []simnet.Uplink{public}, append([]spec{{0, true}}, make([]spec, 121)...))
	gateway, laptop := w.devices[0], w.devices[1]
	w.crowd(gateway, w.devices[2:])
	for range 3 {
		laptop.send(gateway, packet.Handshakes, nil)
		w.wait(time.Second)
	}
	gateway.host.Stop()
	for _, body := range []string{"first", "second", "third", "last"} {
		w.wait(10 * time.Second)
		laptop.send(gateway, packet.Handshakes, []byte(body))
	}
	w.wait(11 * time.Second)
	program{laptop}.Wake()
	gateway.Node = route.New(gateway.cfg, w.Now())
	gateway.host.Start(program{gateway})
	program{gateway}.Moved()
	if w.wait(time.Second); gateway.inbox["last"] != laptop.key {
		t.Error("it waits for the next turn")
	}
}
