package route_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/timing"
	"qmesh/internal/proof/sim/simnet"
)

// restart starts a device again, with its cache.
func (d *device) restart() {
	d.Node = route.New(d.cfg, d.w.Now())
	program{d}.Moved()
	d.tellLinks()
}

// wall gives a device a firewall that lets in only the hosts to which it has sent.
func (d *device) wall() {
	d.deaf = func(from route.Hop, _ packet.Packet) bool {
		return !slices.ContainsFunc(d.sent, func(s route.Send) bool { return s.Hop == from })
	}
}

// withoutEndpoint has a hub, a device with a public address and no endpoint, and a gateway behind NAT. Both link to the hub.
func withoutEndpoint(t *testing.T, voucher bool, test func(t *testing.T, w *world, hub, d, other *device)) {
	eachSeed(t, []simnet.Uplink{public, public, easy}, []spec{{0, true}, {1, voucher}, {2, true}}, func(t *testing.T, w *world) {
		hub, d, other := w.devices[0], w.devices[1], w.devices[2]
		d.cfg.Advertise = nil
		for _, each := range w.devices {
			each.cfg.Hints = []directory.Hint{{Key: hub.key, Addrs: hub.cfg.Advertise}}
			each.restart()
		}
		test(t, w, hub, d, other)
	})
}

func TestAGatewayBehindAFirewallIsNoHub(t *testing.T) {
	withoutEndpoint(t, true, func(t *testing.T, w *world, hub, d, other *device) {
		d.wall()
		w.link(other, hub)
		w.link(d, hub)
		w.wait(time.Minute)
		w.every(time.Second, func() { other.tunnel(d, 100); d.tunnel(other, 100) })
		for _, keepsCache := range []bool{true, false, true} { // after a restart the firewall still lets in those that it did
			w.wait(2 * timing.FirewallMemory)
			if hubs := hub.Surroundings().Hubs; len(hubs) != 1 || d.Stats().Open || other.routeTo(d).Kind != route.Direct {
				t.Fatalf("there are %d hubs, the gateway is open: %v, and its tunnel is %v", len(hubs), d.Stats().Open, other.routeTo(d).Kind)
			}
			if d.cfg.Saved = nil; keepsCache {
				d.cfg.Saved = d.saved
			}
			w.wait(time.Second / 4)
			d.restart()
			other.send(d, packet.Handshakes, nil)
		}
	})
}

func TestAGatewayThatHasBeenCalledIsAHubUntilItsAddressChanges(t *testing.T) {
	withoutEndpoint(t, true, func(t *testing.T, w *world, hub, d, other *device) {
		w.link(other, hub)
		w.link(d, hub)
		isHub := func() bool { return d.Stats().Open && slices.Contains(hub.Surroundings().Hubs, d.key) }
		w.until("it is a hub", isHub)
		w.wait(time.Minute)
		d.cfg.Saved = d.saved
		d.restart()
		w.until("it is a hub again", isHub)
		d.sent = nil
		d.wall()
		d.host.Move(w.AddSite(public))
		if w.wait(2 * timing.FirewallMemory); isHub() || !slices.Contains(d.Stats().Addrs, netip.AddrPortFrom(d.host.Prefixes()[0].Addr(), simnet.Port)) {
			t.Errorf("at %v it is a hub: %v", d.Stats().Addrs, isHub())
		}
	})
}

func TestAMemberThatHasBeenCalledIsAServer(t *testing.T) {
	for name, walled := range map[string]bool{"open": false, "walled": true} {
		t.Run(name, func(t *testing.T) {
			withoutEndpoint(t, false, func(t *testing.T, w *world, hub, d, other *device) {
				if walled {
					d.wall()
				}
				w.link(other, hub)
				w.link(d, hub)
				w.wait(15 * time.Second)
				if servers := hub.Surroundings().Servers; slices.Contains(servers, d.key) == walled {
					t.Errorf("the hub minds %d servers", len(servers))
				}
			})
		})
	}
}

func TestAGatewayThatEveryoneHasContactedIsProvedByACallAfterALongSilence(t *testing.T) {
	withoutEndpoint(t, true, func(t *testing.T, w *world, hub, d, other *device) {
		w.wait(time.Minute)
		d.cfg.Saved = d.saved
		d.restart()
		w.link(other, hub)
		w.link(d, hub)
		w.settle(other, d, route.Direct)
		if w.wait(timing.FirewallMemory - time.Minute); d.Stats().Open {
			t.Fatal("it is open too soon")
		}
		w.wait(10 * time.Minute)
		other.send(d, packet.Handshakes, nil)
		w.until("it is open", func() bool { return d.Stats().Open })
	})
}

// What an outsider says of its address counts only if that is a member, and a newcomer knows of none.
func TestANewcomerAsksForACallOnceItHoldsTheLog(t *testing.T) {
	withoutEndpoint(t, true, func(t *testing.T, w *world, hub, d, other *device) {
		v := &view.View{Self: d.key, Roster: roster.Empty()}
		d.cfg.View = func() *view.View { return v }
		d.restart()
		w.link(other, hub)
		w.link(d, hub)
		w.wait(time.Second)
		v = &view.View{Self: d.key, Roster: w.members}
		d.ViewChanged(w.Now())
		w.until("it is open", func() bool { return d.Stats().Open })
	})
}

func TestNobodyKnocksAtAServerThatHasOnlyBeenCalledByUDP(t *testing.T) {
	withoutEndpoint(t, false, func(t *testing.T, w *world, hub, d, other *device) {
		w.link(other, hub)
		w.link(d, hub)
		w.until("it is a server", func() bool { return slices.Contains(hub.Surroundings().Servers, d.key) })
		hub.Knock(w.Now(), d.key, packet.Urgent, nil)
		if dials := hub.Flush().Dials; len(dials) > 0 {
			t.Errorf("the hub dials %v", dials)
		}
	})
}
