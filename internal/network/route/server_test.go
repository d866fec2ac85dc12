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

// The client sends four at once, in each round.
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
		at := toldOfCrowd(laptop, server, 10_000)
		server.deaf = func(route.Hop, packet.Packet) bool { return true }
		laptop.sent = nil
		for _, pause := range []time.Duration{time.Second / 2, time.Second / 2, time.Second, 3 * time.Second / 2} {
			laptop.take(at, packet.Packet{Type: packet.Who})
			w.wait(pause)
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

// toldOfCrowd has a laptop hear that its server has so many clients, and returns the server's hop.
func toldOfCrowd(laptop, server *device, size probe.Crowd) route.Hop {
	at := route.Hop{Addr: laptop.routeTo(server).Addr}
	laptop.take(at, packet.Packet{Type: packet.Message, From: server.key, To: laptop.key, Channel: packet.Probes, Body: probe.Message{Crowd: size}.Encode()})
	return at
}

func TestAClientLeavesItsSearchToAServerThatAsksButNotToAForger(t *testing.T) {
	acknowledged(t, func(t *testing.T, w *world, laptop, server *device, acks *bool) {
		at := toldOfCrowd(laptop, server, 10_000)
		w.Cut([]*simnet.Host{laptop.host}, []*simnet.Host{server.host})
		laptop.sent, *acks = nil, false
		ask := func() { laptop.take(at, packet.Packet{Type: packet.Who}) }
		w.every(1500*time.Millisecond, ask)
		if w.wait(3500 * time.Millisecond); laptop.count(packet.Probes) != 3 {
			t.Errorf("three questions drew %d probes", laptop.count(packet.Probes))
		}
		if w.wait(2 * timing.FarTurn); laptop.routeTo(server).Kind != route.Relayed {
			t.Errorf("its route is %v", laptop.routeTo(server).Kind)
		}
	})
}

func TestACrowdsClientSurveysOnlyIfItsPathIsStillLossyInItsTurn(t *testing.T) {
	acknowledged(t, func(t *testing.T, w *world, laptop, server *device, _ *bool) {
		toldOfCrowd(laptop, server, 200)
		lose := func() { laptop.LosesData(w.Now(), server.key); laptop.flush() }
		laptop.sent = nil
		lose()
		if w.wait(15 * time.Second); laptop.count(packet.Probes) > 0 {
			t.Errorf("one spell of loss drew %d probes", laptop.count(packet.Probes))
		}
		w.every(time.Second, lose)
		if w.wait(12 * time.Second); laptop.count(packet.Probes) < 10 {
			t.Errorf("lasting loss drew %d probes", laptop.count(packet.Probes))
		}
	})
}

func TestACrowdIsToldOfItselfWhileItGathers(t *testing.T) {
	t.Parallel()
	uplinks, specs := []simnet.Uplink{public, public}, []spec{{0, true}, {site: 1}}
	for i := range 250 {
		uplinks, specs = append(uplinks, hard), append(specs, spec{site: 2 + i})
	}
	w := newWorld(t, 1, uplinks, specs)
	server, told, inChallenge := w.devices[1], false, false
	w.link(server, w.devices[0])
	w.wait(10 * time.Second)
	server.sent = nil
	for _, d := range w.devices[2:] {
		ask := probe.Message{Probe: probe.Probe{Ask: probe.Challenge{At: 1}, Opening: true}}
		relayed := packet.Packet{Type: packet.Message, From: d.key, To: server.key, Channel: packet.Probes, Body: ask.Encode()}
		for range 2 {
			server.take(route.Hop{Addr: w.devices[0].host.Endpoint(simnet.Port)}, relayed.Wrap(packet.Forwarded, d.key))
		}
	}
	for _, s := range server.sent {
		m, _ := probe.Decode(s.Packet.Body)
		told, inChallenge = told || m.Crowd > 0, inChallenge || m.Crowd > 0 && m.Asks()
	}
	if !told {
		t.Error("no answer said so")
	}
	if !inChallenge {
		t.Error("no first answer said so, which costs a datagram for each client")
	}
}

// It may take seconds to come to this client's handshake, and each probe would delay the rest.
func TestAClientDoesNotProbeAServerThatIsRecallingItsCrowd(t *testing.T) {
	acknowledged(t, func(t *testing.T, w *world, laptop, server *device, acks *bool) {
		at := toldOfCrowd(laptop, server, 3000)
		*acks = false
		laptop.take(at, packet.Packet{Type: packet.Who})
		w.wait(10 * hop)
		server.send(laptop, packet.Handshakes, []byte("invitation"))
		laptop.sent = nil
		if w.wait(4 * time.Second); laptop.count(packet.Probes) > 0 {
			t.Errorf("it sent %d", laptop.count(packet.Probes))
		}
	})
}

func TestAClientProbesALateServerEverLessOften(t *testing.T) {
	acknowledged(t, func(t *testing.T, w *world, laptop, server *device, acks *bool) {
		toldOfCrowd(laptop, server, 3000)
		laptop.sent, *acks = nil, false
		if w.wait(20 * time.Second); laptop.count(packet.Probes) > 9 {
			t.Errorf("it sent %d", laptop.count(packet.Probes))
		}
	})
}
