package route_test

import (
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/lease"
	"qmesh/internal/core/replica"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
	"qmesh/internal/proof/sim/simnet"
)

func TestOnlyOrdersLeasesAndTunnelsExceedACongestedHubsBudget(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, easy}, []spec{{0, true}, {1, true}}, func(t *testing.T, w *world) {
		hub, gateway := w.devices[0], w.devices[1]
		w.link(gateway, hub)
		for _, c := range []struct {
			from, to    *device
			least, most int
		}{{hub, gateway, 30, 45}, {gateway, hub, 15, 20}} {
			c.from.links.Budgets = map[wire.Key]int{hub.key: 8000}
			c.from.tellLinks()
			c.from.sent = nil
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
			c.from.sent = nil
			for range 100 {
				c.from.send(c.to, packet.Replica, replica.VoucherMessage{Lease: &lease.Message{Call: true}}.Frame())
			}
			if renewals := c.from.count(packet.Replica); renewals < 100 {
				t.Errorf("of 100 messages about leases it sent %d", renewals)
			}
		}
	})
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
