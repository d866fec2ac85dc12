package route_test

import (
	"net/netip"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/timing"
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
	served := func(from netip.Addr, waited time.Duration) (n int) {
		for range 100 {
			if hub.HandshakeWait(w.Now(), from, waited) == 0 {
				n++
			}
		}
		return n
	}
	if n := served(heard, 0); n == 0 || n > 10 {
		t.Errorf("it served %d of 100 from a site that it hears, want 1 to 10", n)
	}
	if n := served(netip.MustParseAddr("203.0.113.9"), 0); n != 100 {
		t.Errorf("it served %d of 100 from a site with no UDP", n)
	}
	if n := served(heard, timing.Persist); n != 100 {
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
			if hub.HandshakeWait(w.Now(), netip.AddrFrom4([4]byte{203, 0, 113, site}), 0) == 0 {
				served[device]++
			}
		}
	}
	if want := [...]int{50, 8, 0, 0}; served != want {
		t.Errorf("of 50 sites, it served %v first to fourth devices, want %v", served, want)
	}
}

// A hub that is behind meets the connections of a crowd before it reads their datagrams.
func TestAHubThatIsDialledByACrowdFirstReadsItsDatagrams(t *testing.T) {
	w := newWorld(t, 0, []simnet.Uplink{public, easy}, []spec{{0, true}, {site: 1}})
	hub, laptop := w.devices[0], w.devices[1]
	var heard netip.Addr
	hub.deaf = func(from route.Hop, _ packet.Packet) bool { heard = from.Addr.Addr(); return false }
	w.link(laptop, hub)
	hub.deaf = func(route.Hop, packet.Packet) bool { return true }
	w.wait(5 * time.Second)
	var waits []time.Duration
	for range 1000 {
		if wait := hub.HandshakeWait(w.Now(), heard, 0); wait > 0 {
			waits = append(waits, wait)
		}
	}
	if len(waits) < 800 {
		t.Fatalf("it made %d handshakes at once", 1000-len(waits))
	}
	hub.deaf = nil
	laptop.send(hub, packet.Gossip, nil)
	w.wait(waits[0])
	served := lists.Filter(waits, func(waited time.Duration) bool { return hub.HandshakeWait(w.Now(), heard, waited) == 0 })
	if len(served) > 10 {
		t.Errorf("it made %d more for callers that it had heard by then", len(served))
	}
	if more := hub.HandshakeWait(w.Now(), netip.MustParseAddr("203.0.113.9"), waits[0]); waits[0]+more > time.Second {
		t.Errorf("a caller with no UDP waits %v", waits[0]+more)
	}
}

func TestCallersBehindAWebServerAreNotTakenForOneSite(t *testing.T) {
	w := newWorld(t, 0, []simnet.Uplink{public}, []spec{{0, true}})
	hub := w.devices[0]
	hub.links.Budgets = map[wire.Key]int{hub.key: 8000}
	hub.tellLinks()
	for _, proxy := range []netip.Addr{netip.MustParseAddr("127.0.0.1"), hub.host.Prefixes()[0].Addr()} {
		for caller := range 100 {
			if wait := hub.HandshakeWait(w.Now(), proxy, 0); wait > time.Second || wait > 0 && hub.HandshakeWait(w.Now(), proxy, wait) > 0 {
				t.Fatalf("caller %d from %v waits for over a second", caller, proxy)
			}
		}
	}
}
