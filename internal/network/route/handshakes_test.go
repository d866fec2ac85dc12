package route_test

import (
	"net/netip"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/proof/sim/simnet"
)

func TestAHubKeepsOnlyNeedlessHandshakesWaiting(t *testing.T) {
	w := newWorld(t, 0, []simnet.Uplink{public, easy}, []spec{{0, true}, {site: 1}})
	hub, laptop := w.devices[0], w.devices[1]
	var heard netip.Addr
	hub.deaf = func(from route.Hop, _ packet.Packet) bool { heard = from.Addr.Addr(); return false }
	w.link(laptop, hub)
	w.wait(5 * time.Second)
	laptop.send(hub, packet.Gossip, nil)
	w.wait(3 * hop)
	served := func(from netip.Addr, waited bool) (n int) {
		for range 100 {
			if hub.HandshakeWait(w.Now(), from, waited) == 0 {
				n++
			}
		}
		return n
	}
	if n := served(heard, false); n == 0 || n > 10 {
		t.Errorf("it served %d of 100 from a site that it hears, want 1 to 10", n)
	}
	if n := served(netip.MustParseAddr("203.0.113.9"), false); n != 100 {
		t.Errorf("it served %d of 100 from a site with no UDP", n)
	}
	if n := served(heard, true); n != 100 {
		t.Errorf("it served %d of 100 that had waited", n)
	}
}

func TestACongestedHubMakesOneHandshakeForEachSiteFirst(t *testing.T) {
	w := newWorld(t, 0, []simnet.Uplink{public}, []spec{{0, true}})
	hub := w.devices[0]
	hub.links.Budgets = map[wire.Key]int{hub.key: 8000}
	hub.tellLinks()
	var served [4]int
	for device := range served {
		for site := range byte(50) {
			if hub.HandshakeWait(w.Now(), netip.AddrFrom4([4]byte{203, 0, 113, site}), false) == 0 {
				served[device]++
			}
		}
	}
	if want := [...]int{50, 8, 0, 0}; served != want {
		t.Errorf("of 50 sites, it served %v first to fourth devices, want %v", served, want)
	}
}
