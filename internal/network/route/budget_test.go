package route_test

import (
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/lease"
	"qmesh/internal/core/replica"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/timing"
	"qmesh/internal/proof/sim/simnet"
)

func (d *device) setBudget(hub *device, bytes int) {
	d.links.Budgets = map[wire.Key]int{hub.key: bytes}
	d.tellLinks()
	d.sent = nil
}

func (d *device) setLease(length time.Duration) {
	d.cfg.View().Roster.Authority().Lease = length
}

func TestOnlyOrdersAndTunnelsExceedACongestedHubsBudget(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, easy}, []spec{{0, true}, {1, true}}, func(t *testing.T, w *world) {
		hub, gateway := w.devices[0], w.devices[1]
		w.link(gateway, hub)
		for _, c := range []struct {
			from, to    *device
			least, most int
		}{{hub, gateway, 65, 85}, {gateway, hub, 15, 20}} {
			c.from.setBudget(hub, 8000)
			for range 100 {
				clear(gateway.missed) // this world's checks are not in the orders' lane, so the budget drops them
				c.from.send(c.to, packet.Replica, make([]byte, 900))
				c.from.send(c.to, packet.Urgent, []byte("order"))
				c.from.send(c.to, packet.Handshakes, []byte("hello"))
				w.wait(time.Second / 10)
			}
			votes, orders, hellos := c.from.count(packet.Replica), c.from.count(packet.Urgent), c.from.count(packet.Handshakes)
			if votes < c.least || votes > c.most || min(orders, hellos) < 100 {
				t.Errorf("of 100 each it sent %d orders, %d handshakes and %d votes, want %d to %d", orders, hellos, votes, c.least, c.most)
			}
		}
	})
}

func TestLeasesWaitOnlyForAThinUplinkAndOnlyIfTheyAreLong(t *testing.T) {
	for _, c := range []struct {
		budget int
		lease  time.Duration
		wait   bool
	}{{8000, 48 * time.Hour, true}, {64_000, 48 * time.Hour, false}, {8000, 2 * time.Minute, false}} {
		w := newWorld(t, 0, []simnet.Uplink{public, easy}, []spec{{0, true}, {1, true}})
		hub, gateway := w.devices[0], w.devices[1]
		w.link(gateway, hub)
		for from, to := range map[*device]*device{hub: gateway, gateway: hub} {
			from.setLease(c.lease)
			from.setBudget(hub, c.budget)
			for range 100 {
				from.send(to, packet.Replica, replica.VoucherMessage{Lease: &lease.Message{Call: true}}.Frame())
			}
			if sent := from.count(packet.Replica); sent < 100 != c.wait {
				t.Errorf("%+v: of 100 messages about leases it sent %d", c, sent)
			}
		}
	}
}

func TestACongestedHubsLinksWaitForOrdersAndNotForVotes(t *testing.T) {
	w := newWorld(t, 0, []simnet.Uplink{public, easy}, []spec{{0, true}, {1, true}})
	hub, gateway := w.devices[0], w.devices[1]
	w.link(gateway, hub)
	hub.setBudget(hub, 8000)
	writesBeside := func(channel packet.Channel, body []byte) (writes int) {
		for range 100 {
			clear(gateway.missed)
			hub.send(gateway, channel, body)
			hub.send(gateway, channel, body)
			if hub.At(w.Now()).MayWrite(gateway.key, 1000) {
				writes++
				hub.SendPacket(w.Now(), gateway.key, packet.Packet{Type: packet.Link, Body: append([]byte{packet.LinkBits}, make([]byte, 1000)...)})
			}
			w.wait(time.Second / 10)
		}
		return writes
	}
	if n := writesBeside(packet.Replica, make([]byte, 900)); n < 20 || n > 40 {
		t.Errorf("beside votes it wrote %d kB in 10 s, want a third of 80", n)
	}
	if n := writesBeside(packet.Urgent, append([]byte{packet.OrderKind}, make([]byte, 900)...)); n > 1 {
		t.Errorf("it wrote %d kB beside orders that fill the budget", n)
	}
}

func TestACallerKeepsItsLinkToAThinHubToItsShare(t *testing.T) {
	w := newWorld(t, 0, []simnet.Uplink{public, easy}, []spec{{0, true}, {1, true}})
	hub, gateway := w.devices[0], w.devices[1]
	w.link(gateway, hub)
	for _, c := range []struct{ budget, bytes, least, most int }{{64_000, 1000, 100, 100}, {8000, 1000, 0, 2}, {8000, 100, 100, 100}} {
		gateway.setBudget(hub, c.budget)
		var writes, packets int
		for range 100 {
			if gateway.At(w.Now()).MayWrite(hub.key, c.bytes) {
				writes++
			}
			gateway.SendPacket(w.Now(), hub.key, packet.Packet{Type: packet.Link, Body: append([]byte{packet.LinkBits}, make([]byte, c.bytes)...)})
			packets += len(lists.Filter(gateway.Flush().Sends, func(s route.Send) bool { return s.Packet.Type == packet.Link }))
		}
		if min(writes, packets) < c.least || max(writes, packets) > c.most {
			t.Errorf("%+v: it made %d of 100 writes, and sent %d packets", c, writes, packets)
		}
	}
}

func TestAHubSpreadsABurstBehindOrdersAndLosesNone(t *testing.T) {
	w := newWorld(t, 0, []simnet.Uplink{public, easy}, []spec{{0, true}, {1, true}})
	hub, gateway := w.devices[0], w.devices[1]
	w.link(gateway, hub)
	burst := func(from, to *device, count int) (atOnce int) {
		from.sent = nil
		for range count {
			from.send(to, packet.Replica, make([]byte, 700))
		}
		return from.count(packet.Replica)
	}
	if n := burst(gateway, hub, 700); n != 700 {
		t.Errorf("a device that is no hub sent %d of 700 at once", n)
	}
	if n := burst(hub, gateway, 700); n < 50 || n > 80 {
		t.Errorf("the hub sent %d of 700 at once, want 50 kB of them", n)
	}
	hub.send(gateway, packet.Urgent, append([]byte{packet.OrderKind}, make([]byte, 700)...))
	hub.send(gateway, packet.Notices, make([]byte, 700))
	if hub.count(packet.Urgent) != 1 || hub.count(packet.Notices) != 1 {
		t.Error("an order or its notice waited")
	}
	if w.wait(200 * time.Millisecond); hub.count(packet.Replica) < 300 || hub.count(packet.Replica) > 450 {
		t.Errorf("it sent %d in 0.2 s, want 10 Mbit/s of them", hub.count(packet.Replica))
	}
	if w.wait(300 * time.Millisecond); hub.count(packet.Replica) != 700 {
		t.Errorf("it sent %d of 700 in all", hub.count(packet.Replica))
	}
	burst(hub, gateway, 10_000) // which would take 6 s at that rate
	if w.wait(3 * time.Second); hub.count(packet.Replica) != 10_000 {
		t.Errorf("it sent %d of 10,000 in 3 s", hub.count(packet.Replica))
	}
}

func TestAStalledConnectionGetsNoMoreChecksAndACongestedHubNoMoreDials(t *testing.T) {
	noUDP := easy
	noUDP.NoUDP = true
	w := newWorld(t, 0, []simnet.Uplink{public, noUDP}, []spec{{0, true}, {1, true}})
	hub, gateway := w.devices[0], w.devices[1]
	w.link(gateway, hub)
	gateway.setBudget(hub, 8000)
	hub.deaf = func(route.Hop, packet.Packet) bool { return true }
	w.wait(time.Second)
	var checks, dials int
	for range 16 {
		gateway.Try(w.Now(), hub.key, packet.Urgent, []byte("check"), true)
		e := gateway.Flush()
		dials += len(e.Dials)
		checks += len(lists.Filter(e.Sends, func(s route.Send) bool { return s.Hop.Stream != 0 && s.Packet.Channel == packet.Urgent }))
		w.wait(timing.Queued / 8)
	}
	if checks < 2 || checks > 3 || dials > 0 {
		t.Errorf("16 checks in 4 s took %d writes and %d dials, want one in 2 s and none", checks, dials)
	}
}

func TestACallerThatUDPReachesDialsNoCongestedHub(t *testing.T) {
	w := newWorld(t, 0, []simnet.Uplink{public, easy}, []spec{{0, true}, {1, true}})
	hub, gateway := w.devices[0], w.devices[1]
	w.link(gateway, hub)
	gateway.setBudget(hub, 8000)
	gateway.Try(w.Now(), hub.key, packet.Urgent, []byte("check"), true)
	if dials := gateway.Flush().Dials; len(dials) > 0 {
		t.Errorf("it dialled %v", dials)
	}
}

func TestAConnectionCarriesNoCopiesOfAnOrderThatItStillHolds(t *testing.T) {
	noUDP := easy
	noUDP.NoUDP = true
	eachSeed(t, []simnet.Uplink{public, noUDP}, []spec{{0, true}, {1, true}}, func(t *testing.T, w *world) {
		hub, gateway := w.devices[0], w.devices[1]
		w.link(gateway, hub)
		sent := func(orders ...byte) int {
			hub.sent = nil
			for _, order := range orders {
				hub.send(gateway, packet.Urgent, []byte{packet.OrderKind, order})
			}
			return hub.count(packet.Urgent)
		}
		if n := sent(1, 1, 1, 2, 2); n != 2 {
			t.Errorf("two orders were written %d times", n)
		}
		w.wait(timing.Queued)
		if sent(2) != 1 {
			t.Error("an order that the connection may have dropped was not repeated")
		}
	})
}
