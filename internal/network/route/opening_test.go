package route_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/proof/sim/simnet"
)

// withStrangers has a hub, and devices behind easy NATs that link to it and know nothing of each other.
func withStrangers(t *testing.T) (w *world, hub, a *device, others []*device) {
	t.Parallel()
	uplinks, specs := []simnet.Uplink{public}, []spec{{0, true}}
	for range 101 {
		uplinks, specs = append(uplinks, easy), append(specs, spec{site: len(uplinks)})
	}
	w = newWorld(t, 1, uplinks, specs)
	for _, d := range w.devices[1:] {
		w.link(d, w.devices[0])
	}
	return w, w.devices[0], w.devices[1], w.devices[2:]
}

// openInTurn starts four tunnels a second, repeats each handshake until it arrives, and returns once all have.
func (w *world) openInTurn(a *device, others []*device) {
	unreached := func(d *device) bool { return d.inbox["hello"] != a.key }
	for _, d := range others {
		w.every(2*time.Second, func() {
			if unreached(d) {
				a.send(d, packet.Handshakes, []byte("hello"))
			}
		})
		w.wait(time.Second / 4)
	}
	w.until("every peer is reached", func() bool { return !slices.ContainsFunc(others, unreached) })
}

func TestASlowHubIsNotAskedAgainAndAgain(t *testing.T) {
	w, hub, a, others := withStrangers(t)
	hub.deaf = func(from route.Hop, pkt packet.Packet) bool {
		if pkt.Channel == packet.Lookups {
			w.After(2*time.Second, func() { hub.take(from, pkt) })
		}
		return pkt.Channel == packet.Lookups
	}
	w.openInTurn(a, others[:20])
	a.sent = nil
	w.openInTurn(a, others[20:])
	asked := 0
	for _, s := range a.sent {
		for _, d := range others {
			if s.Packet.Channel == packet.Lookups && bytes.Contains(s.Packet.Body, d.key[:]) {
				asked++
			}
		}
	}
	if lookups := a.count(packet.Lookups); asked > 100 || lookups > 60 {
		t.Errorf("80 tunnels took %d questions in %d datagrams", asked, lookups)
	}
}

func TestHubsThatComeAndGoDoNotHaveEveryTunnelChecked(t *testing.T) {
	w, _, a, others := withStrangers(t)
	w.openInTurn(a, others)
	for _, d := range others {
		w.settle(a, d, route.Direct)
	}
	a.sent = nil
	for range 3 {
		a.SetLinks(w.Now(), route.Links{Silent: a.links.Sources, Border: true})
		a.tellLinks()
		w.wait(2 * time.Second)
	}
	if probes := a.count(packet.Probes); probes < 16 || probes > 50 {
		t.Errorf("three returns drew %d probes", probes)
	}
}

func TestTwoOpenDevicesNeedNoRelayToMeet(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, public, public}, []spec{{0, true}, {site: 1}, {site: 2}}, func(t *testing.T, w *world) {
		hub, a, b := w.devices[0], w.devices[1], w.devices[2]
		w.link(a, hub)
		w.link(b, hub)
		w.wait(10 * time.Second)
		hub.sent = nil
		w.settle(a, b, route.Direct)
		if relayed := hub.count(packet.Probes); relayed > 0 {
			t.Errorf("the hub passed on %d probes", relayed)
		}
	})
}

func TestANewTunnelsHandshakeLeavesWithItsFirstProbeAndOnlyOnce(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, hard, public}, []spec{{0, true}, {site: 1}, {site: 2}}, func(t *testing.T, w *world) {
		hub, laptop, server := w.devices[0], w.devices[1], w.devices[2]
		w.link(server, hub)
		w.wait(10 * time.Second)
		w.link(laptop, hub)
		laptop.sent = nil
		laptop.send(server, packet.Handshakes, []byte("hello"))
		w.until("it arrives", func() bool { return server.inbox["hello"] == laptop.key })
		if kind := laptop.routeTo(server).Kind; kind != route.None {
			t.Errorf("it waited for a %v route", kind)
		}
		if w.wait(time.Second); laptop.routeTo(server).Kind != route.Direct || laptop.count(packet.Handshakes) != 1 {
			t.Errorf("its route is %v, and it sent %d copies", laptop.routeTo(server).Kind, laptop.count(packet.Handshakes))
		}
	})
}
