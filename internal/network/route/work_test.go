package route_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/proof/sim/simnet"
)

// withDead has a public voucher, two lone devices that link to it, and a hundred others, all behind hard NAT.
func withDead(t *testing.T) (w *world, a, b *device, dead []*device) {
	t.Parallel()
	uplinks, specs := []simnet.Uplink{public}, []spec{{0, true}}
	for range 102 {
		uplinks, specs = append(uplinks, hard), append(specs, spec{site: len(uplinks)})
	}
	w = newWorld(t, 1, uplinks, specs)
	w.link(w.devices[1], w.devices[0])
	w.link(w.devices[2], w.devices[0])
	return w, w.devices[1], w.devices[2], w.devices[3:]
}

// searchRate returns the IP bytes a second that a spends on probes and lookups, while it finds b and for 3 s more.
func (w *world) searchRate(a, b *device, channel packet.Channel) (rate float64) {
	w.t.Helper()
	start := w.Now()
	a.sent = nil
	w.once(a, b, channel)
	w.wait(3 * time.Second)
	for _, s := range a.sent {
		if s.Packet.Channel != channel {
			rate += float64(28+s.Packet.Size()) / (w.Now() - start).Seconds()
		}
	}
	w.t.Logf("searches take %.0f bytes a second", rate)
	return rate
}

func TestSearchesForDeadPeersLeaveTheUplinkFree(t *testing.T) {
	w, a, b, dead := withDead(t)
	for _, d := range dead {
		w.link(d, w.devices[0])
	}
	w.every(time.Second, func() {
		for _, d := range dead {
			a.send(d, packet.Handshakes, nil)
		}
	})
	w.until("every route is found", func() bool { return a.Stats().Routes[route.Relayed] == len(dead) })
	for _, d := range dead {
		d.host.Stop()
	}
	if w.wait(4 * time.Second); w.searchRate(a, b, packet.Handshakes) > 10_000 {
		t.Error("that is too much of a thin uplink")
	}
}

func TestHousekeepingForDeadPeersDoesNotStarveALiveOne(t *testing.T) {
	w, a, b, dead := withDead(t)
	for _, d := range dead {
		d.host.Stop()
		w.every(200*time.Millisecond, func() { a.send(d, packet.Replica, nil) })
	}
	if w.wait(3 * time.Second); w.searchRate(a, b, packet.Replica) > 6000 {
		t.Error("that is too much of a thin uplink")
	}
}

func TestControlMessagesNeverProbeOrDial(t *testing.T) {
	specs := []spec{{0, true}, {1, true}, {2, true}, {site: 3}, {site: 4}}
	eachSeed(t, []simnet.Uplink{public, public, easy, easy, easy}, specs, func(t *testing.T, w *world) {
		home, a := w.devices[0], w.devices[4]
		for _, d := range w.devices[1:] {
			w.link(d, home)
		}
		for _, to := range slices.Backward(w.devices[1:4]) {
			a.sent, a.dials, to.sent = nil, 0, nil
			w.once(a, to, packet.Replica)
			w.once(to, a, packet.Replica)
			to.host.Stop()
			for range 60 {
				a.send(to, packet.Urgent, nil)
				w.wait(time.Second)
			}
			strayed := slices.ContainsFunc(a.sent, func(s route.Send) bool { return s.Hop.Addr != home.host.Endpoint(simnet.Port) })
			if probes := a.count(packet.Probes); strayed || probes+a.dials > 0 || a.count(packet.Urgent) != 60 || a.count(packet.Lookups) > 1 {
				t.Errorf("it left its link: %v, with %d probes, %d dials, %d copies and %d lookups", strayed, probes, a.dials, a.count(packet.Urgent), a.count(packet.Lookups))
			}
		}
	})
}

func TestOneConnectionReachesEveryVoucherWhenAnUplinkReturnsWithNoUDP(t *testing.T) {
	const vouchers = 30
	uplinks, specs := slices.Repeat([]simnet.Uplink{public}, vouchers), []spec{}
	for site := range vouchers {
		specs = append(specs, spec{site, true})
	}
	eachSeed(t, append(uplinks, hard), append(specs, spec{site: vouchers}), func(t *testing.T, w *world) {
		d, wall := w.devices[vouchers], hard
		w.link(d, w.devices[0])
		wall.NoUDP, wall.Off = true, true
		d.host.Site().Set(wall)
		w.every(time.Second, func() {
			for _, voucher := range w.devices[:vouchers] {
				d.send(voucher, packet.Replica, []byte("hello"))
			}
		})
		w.wait(6 * time.Second)
		wall.Off = false
		d.host.Site().Set(wall)
		w.until("every voucher is reached", func() bool {
			return !slices.ContainsFunc(w.devices[:vouchers], func(v *device) bool { return v.inbox["hello"] != d.key })
		})
		if len(d.dialled) != 1 {
			t.Errorf("it has %d connections", len(d.dialled))
		}
	})
}

func TestControlMessagesTakeTurnsRoundAHubThatWithholdsThem(t *testing.T) {
	for liar := range 2 {
		t.Run(fmt.Sprint(liar), func(t *testing.T) {
			hubs(t, func(t *testing.T, w *world, a, b *device) {
				w.once(a, b, packet.Replica)
				w.once(b, a, packet.Replica)
				w.devices[liar].deaf = func(_ route.Hop, pkt packet.Packet) bool { return pkt.Channel == packet.Replica }
				w.every(200*time.Millisecond, func() { a.send(b, packet.Replica, []byte("hello")) })
				if w.wait(5 * time.Second); b.inbox["hello"] != a.key {
					t.Error("none arrived")
				}
			})
		})
	}
}
