package route_test

import (
	"net/netip"
	"testing"
	"time"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/route/probe"
	"qmesh/internal/network/timing"
	"qmesh/internal/proof/sim/simnet"
)

// acknowledged starts a flow from a laptop to a server that both reach a hub, and has it acknowledged for as long as acks is set.
func acknowledged(t *testing.T, test func(t *testing.T, w *world, laptop, server *device, acks *bool)) {
	eachSeed(t, []simnet.Uplink{public, hard, public}, []spec{{0, true}, {site: 1}, {site: 2}}, func(t *testing.T, w *world) {
		laptop, server, acks := w.devices[1], w.devices[2], true
		w.link(laptop, w.devices[0])
		w.link(server, w.devices[0])
		w.settle(laptop, server, route.Direct)
		w.every(100*time.Millisecond, func() { laptop.tunnel(server, 100) })
		w.every(timing.Ack, func() {
			if acks {
				laptop.Acknowledged(w.Now(), server.key)
				laptop.flush()
			}
		})
		w.wait(5 * time.Second)
		test(t, w, laptop, server, &acks)
	})
}

func TestAnAcknowledgedFlowSendsNoProbes(t *testing.T) {
	acknowledged(t, func(t *testing.T, w *world, laptop, _ *device, _ *bool) {
		laptop.sent = nil
		if w.wait(15 * time.Second); laptop.count(packet.Probes) > 0 {
			t.Errorf("it sent %d", laptop.count(packet.Probes))
		}
	})
}

func TestAForgedKeepaliveNeitherPutsOffNorEndsASearch(t *testing.T) {
	acknowledged(t, func(t *testing.T, w *world, laptop, server *device, acks *bool) {
		at := route.Hop{Addr: laptop.routeTo(server).Addr}
		w.Cut([]*simnet.Host{laptop.host}, []*simnet.Host{server.host})
		*acks = false
		w.every(5*time.Millisecond, func() {
			laptop.take(at, packet.Packet{Type: packet.Tunnel, Body: append([]byte{4}, make([]byte, 31)...)})
		})
		if w.wait(1500 * time.Millisecond); laptop.routeTo(server).Kind != route.Relayed {
			t.Errorf("its route is %v", laptop.routeTo(server).Kind)
		}
	})
}

// The server's probes wait in another queue than its data.
func TestAnAcknowledgementEndsTheSearchForAPeerThatWasOnlyLate(t *testing.T) {
	acknowledged(t, func(t *testing.T, w *world, laptop, server *device, acks *bool) {
		server.deaf = func(_ route.Hop, p packet.Packet) bool { return p.Channel == packet.Probes && p.From == laptop.key }
		laptop.sent, *acks = nil, false
		w.wait(1500 * time.Millisecond)
		searched := laptop.count(packet.Probes)
		*acks = true
		w.wait(timing.Ack)
		laptop.sent = nil
		if w.wait(10 * time.Second); searched == 0 || laptop.count(packet.Probes) > 0 || laptop.routeTo(server).Kind != route.Direct {
			t.Errorf("it sent %d probes and then %d, and its route is %v", searched, laptop.count(packet.Probes), laptop.routeTo(server).Kind)
		}
	})
}

// A client of release 66a9f5b0 sends four at once, in each round.
func TestACrowdedServerDoesNotMultiplyRelayedProbes(t *testing.T) {
	t.Parallel()
	const clients, swept = 130, 4
	uplinks, specs := []simnet.Uplink{public, public}, []spec{{0, true}, {1, true}}
	for i := range clients {
		uplinks, specs = append(uplinks, hard), append(specs, spec{site: 2 + i})
	}
	w := newWorld(t, 1, uplinks, specs)
	hub, server, client := w.devices[0], w.devices[1], w.devices[2]
	w.link(server, hub)
	for _, d := range w.devices[2:] {
		w.every(time.Second, func() { d.tunnel(server, 100) })
	}
	w.wait(2 * timing.Chores)
	for _, d := range w.devices[2:] {
		d.host.Stop()
	}
	w.wait(2 * time.Second)
	server.sent = nil
	for range 3 * swept {
		ask := probe.Probe{Ask: probe.Challenge{At: 1}, Opening: true, Punch: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:1")}}
		relayed := packet.Packet{Type: packet.Message, From: client.key, To: server.key, Channel: packet.Probes, Body: probe.Message{Probe: ask}.Encode()}
		server.take(route.Hop{Addr: hub.host.Endpoint(simnet.Port)}, relayed.Wrap(packet.Forwarded, client.key))
		w.wait(75 * time.Millisecond)
	}
	if got := server.count(packet.Probes); got < 3*swept || got > 3*swept+3 {
		t.Errorf("%d probes drew %d", 3*swept, got)
	}
}

// The server paces its questions by its own queue, which a client cannot see.
func TestAClientAmongTenThousandProbesOnlyOnceForEachQuestion(t *testing.T) {
	acknowledged(t, func(t *testing.T, w *world, laptop, server *device, _ *bool) {
		at := route.Hop{Addr: laptop.routeTo(server).Addr}
		laptop.take(at, packet.Packet{Type: packet.Message, From: server.key, To: laptop.key, Channel: packet.Probes, Body: probe.Message{Crowd: 10_000}.Encode()})
		server.deaf = func(route.Hop, packet.Packet) bool { return true }
		laptop.sent = nil
		for _, pause := range []time.Duration{500, 500, 1000, 1500} {
			laptop.take(at, packet.Packet{Type: packet.Who})
			w.wait(pause * time.Millisecond)
		}
		if laptop.count(packet.Probes) != 4 {
			t.Errorf("it answered %d times who it is", laptop.count(packet.Probes))
		}
	})
}

func TestASparseFlowLeavesACutPathBeforeItsNextPacket(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, hard, public}, []spec{{0, true}, {site: 1}, {site: 2}}, func(t *testing.T, w *world) {
		laptop, server := w.devices[1], w.devices[2]
		w.link(laptop, w.devices[0])
		w.link(server, w.devices[0])
		w.settle(laptop, server, route.Direct)
		for range 5 {
			laptop.tunnel(server, 100)
			w.wait(4 * hop)
			laptop.Acknowledged(w.Now(), server.key)
			laptop.flush()
			w.wait(time.Second)
		}
		w.Cut([]*simnet.Host{laptop.host}, []*simnet.Host{server.host})
		lost := laptop.tunnel(server, 101)
		if w.wait(time.Second); server.inbox[lost] != laptop.key {
			t.Errorf("the packet has not come, and the route is %v", laptop.routeTo(server).Kind)
		}
	})
}
