package route_test

import (
	"testing"
	"time"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/timing"
	"qmesh/internal/proof/sim/simnet"
)

// complain stands in for d's tunnel, which has found that its data does not get there and back.
func (d *device) complain(of *device) {
	d.Withheld(d.w.Now(), of.key, true)
	d.flush()
}

// flows reports whether a second's data passes both ways.
func (w *world) flows(a, b *device) bool {
	clear(a.inbox)
	clear(b.inbox)
	var data string
	for range 10 {
		a.tunnel(b, 100)
		data = b.tunnel(a, 100)
		w.wait(100 * time.Millisecond)
	}
	return a.inbox[data] == b.key && b.inbox[data] == a.key
}

func straightData(from route.Hop, pkt packet.Packet) bool {
	return pkt.Type == packet.Tunnel && len(pkt.Relays) == 0 && from.Stream == 0
}

func TestARelayThatReplaysIsReplaced(t *testing.T) {
	twoHubs(t, func(t *testing.T, w *world, a, b *device, relay func() *device) {
		bad := relay()
		var replay func()
		a.deaf = func(from route.Hop, pkt packet.Packet) bool {
			if pkt.Type == packet.Tunnel {
				replay = func() { a.take(from, pkt) }
			}
			return false
		}
		b.tunnel(a, 50)
		w.until("the relay has a packet to replay", func() bool { return replay != nil })
		w.every(time.Second, replay)
		bad.deaf = func(_ route.Hop, pkt packet.Packet) bool { return pkt.Type == packet.Tunnel }
		var data string
		w.every(100*time.Millisecond, func() { data = a.tunnel(b, 100) })
		w.wait(20 * time.Second)
		a.complain(b)
		if w.wait(5 * time.Second); b.inbox[data] != a.key {
			t.Error("the relay was not replaced")
		}
	})
}

// Only one end complains, and the other's packets are lost too.
func TestADirectPathThatPassesOnlyProbesIsLeftAndTriedAgainLater(t *testing.T) {
	for name, uplink := range map[string]simnet.Uplink{"public": public, "punched": easy} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, []simnet.Uplink{public, uplink, uplink}, []spec{{0, true}, {site: 1}, {site: 2}}, func(t *testing.T, w *world) {
				hub, a, b := w.devices[0], w.devices[1], w.devices[2]
				w.link(a, hub)
				w.link(b, hub)
				w.settle(a, b, route.Direct)
				a.deaf, b.deaf = straightData, straightData
				if w.flows(a, b) {
					t.Fatal("nothing is withheld")
				}
				a.complain(b)
				w.flows(a, b)
				for began := w.Now(); w.Now()-began < timing.Linger-5*time.Second; {
					if !w.flows(a, b) {
						t.Fatalf("after %v the routes are %+v and %+v", w.Now()-began, a.routeTo(b), b.routeTo(a))
					}
				}
				a.deaf, b.deaf = nil, nil
				for range 2 * timing.Upgrade / time.Second {
					w.flows(a, b)
				}
				if a.routeTo(b).Kind != route.Direct || b.routeTo(a).Kind != route.Direct {
					t.Errorf("the routes are still %+v and %+v", a.routeTo(b), b.routeTo(a))
				}
			})
		})
	}
}

func TestATunnelToTheOnlyHubTurnsToTCPWhereItsDataIsDropped(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, easy}, []spec{{0, true}, {site: 1}}, func(t *testing.T, w *world) {
		hub, d := w.devices[0], w.devices[1]
		w.link(d, hub)
		w.settle(d, hub, route.Direct)
		hub.deaf, d.deaf = straightData, straightData
		d.complain(hub)
		for range 5 {
			w.flows(d, hub)
		}
		for range 90 {
			if !w.flows(d, hub) {
				t.Fatalf("the routes are %+v and %+v", d.routeTo(hub), hub.routeTo(d))
			}
		}
	})
}

func TestAShunnedPathIsKeptWhileThereIsNoOther(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, easy, easy}, []spec{{0, true}, {site: 1}, {site: 2}}, func(t *testing.T, w *world) {
		hub, a, b := w.devices[0], w.devices[1], w.devices[2]
		w.link(a, hub)
		w.link(b, hub)
		w.settle(a, b, route.Direct)
		a.complain(b)
		w.settle(a, b, route.Relayed)
		hub.deaf = func(route.Hop, packet.Packet) bool { return true }
		w.until("data passes", func() bool { return w.flows(a, b) })
		for range 30 {
			if !w.flows(a, b) || a.routeTo(b).Kind != route.Direct {
				t.Fatalf("the routes are %+v and %+v", a.routeTo(b), b.routeTo(a))
			}
		}
	})
}

// A starved neighbour drops data and answers handshakes, by whatever path they come.
func TestTheLANIsNotBlamedForLostData(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, easy}, []spec{{0, true}, {site: 1}, {site: 1}}, func(t *testing.T, w *world) {
		hub, a, b := w.devices[0], w.devices[1], w.devices[2]
		w.link(a, hub)
		w.link(b, hub)
		w.settle(a, b, route.LAN)
		a.complain(b)
		for range 20 {
			if !w.flows(a, b) || a.routeTo(b).Kind != route.LAN || b.routeTo(a).Kind != route.LAN {
				t.Fatalf("the routes are %v and %v", a.routeTo(b), b.routeTo(a))
			}
		}
	})
}

func TestALANThatKeepsWithholdingDataIsLeft(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, easy}, []spec{{0, true}, {site: 1}, {site: 1}}, func(t *testing.T, w *world) {
		hub, a, b := w.devices[0], w.devices[1], w.devices[2]
		w.link(a, hub)
		w.link(b, hub)
		w.settle(a, b, route.LAN)
		for range 2 {
			w.wait(20 * time.Second)
			a.complain(b)
		}
		w.until("it leaves the LAN", func() bool { return w.flows(a, b) && a.routeTo(b).Kind == route.Relayed })
	})
}

func TestTheLANOfANeighbourThatStaysSlowIsKept(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, easy}, []spec{{0, true}, {site: 1}, {site: 1}}, func(t *testing.T, w *world) {
		hub, a, b := w.devices[0], w.devices[1], w.devices[2]
		w.link(a, hub)
		w.link(b, hub)
		w.settle(a, b, route.LAN)
		b.deaf = func(from route.Hop, pkt packet.Packet) bool {
			w.After(200*time.Millisecond, func() { b.take(from, pkt) })
			return true
		}
		for range 4 {
			w.wait(20 * time.Second)
			a.complain(b)
		}
		for range 20 {
			if w.flows(a, b); a.routeTo(b).Kind != route.LAN {
				t.Fatal("the route is", a.routeTo(b))
			}
		}
	})
}
