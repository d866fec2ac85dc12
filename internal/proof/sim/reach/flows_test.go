package reach

import (
	"fmt"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/proof/sim/simnet"
)

// sendOneWay starts ten packets a second, with only WireGuard's keepalives in return.
func (w *world) sendOneWay(from, to *Seat) {
	var send func(from, to *Seat, size int, every time.Duration)
	send = func(from, to *Seat, size int, every time.Duration) {
		d := from.device.(*stack)
		d.sendTunnel(to.Key, tunnelPackets[response][:size])
		d.overlay.Carrying(d.now())
		d.settle()
		w.net.After(every, func() { send(from, to, size, every) })
	}
	start := between(w.random, 0, 2*time.Second)
	w.net.After(start, func() { send(from, to, 128, 100*ms) })
	w.net.After(start+2*time.Second, func() { send(to, from, 32, 10*time.Second) })
}

// longestSilence has a clinic and a records site stream to each other, among six hubs of which two offer port 443, and then strikes.
func longestSilence(seed uint64, records, clinic simnet.Uplink, strike func(w *world, clinic *site)) (longest time.Duration) {
	last := map[[2]wire.Key]time.Duration{}
	watch := weakness{meddle: func(d *stack, e *route.Effects) {
		for _, p := range e.Delivered {
			if pair := [2]wire.Key{p.From, d.Key}; p.Type == packet.Tunnel && !p.Keepalive() {
				longest, last[pair] = max(longest, d.now()-last[pair]-100*ms), d.now()
			}
		}
	}}
	w := newWorld(seed, Options{Design: Design{watch.start, bound}})
	add := func(name string, devices int, u simnet.Uplink) *site {
		at := w.addSite(name, u)
		for i := range devices {
			w.addSeat(at, fmt.Sprint(name, "-", i)).Voucher = i == 0
		}
		return at
	}
	for i := range 6 {
		w.advertise(add(fmt.Sprint("hub", i), 1, simnet.Uplink{Delay: records.Delay}).seats[0], i < 2)
	}
	ends := [2]*site{add("records", 4, records), add("clinic", 7, clinic)}
	w.Sites = len(w.sites)
	w.invite()
	w.enrol(roster.DefaultLease)
	w.watchLoad()
	w.boot(false)
	for i, at := range ends {
		for _, s := range at.seats {
			w.sendOneWay(s, oneOf(w.random, ends[1-i].seats...))
		}
	}
	w.pass(15 * time.Second)
	longest = 0
	strike(w, ends[1])
	w.pass(12 * time.Second)
	for _, at := range last {
		longest = max(longest, w.net.Now()-at)
	}
	return longest
}

// About one seed in 60 takes longer, so nine in ten must be in time.
func TestOneWayFlowsMoveWithinThreeSeconds(t *testing.T) {
	easy, hard := simnet.Uplink{Delay: 25 * ms, NAT: simnet.Easy}, simnet.Uplink{Delay: 15 * ms, NAT: simnet.Hard}
	for name, c := range map[string]struct {
		records, clinic simnet.Uplink
		strike          func(*world, *site)
	}{
		"a new address and only port 443": {easy, easy, func(_ *world, clinic *site) {
			clinic.Set(simnet.Uplink{Delay: easy.Delay, NAT: easy.NAT, NoUDP: true, OnlyPort: 443})
			clinic.Renumber()
		}},
		"two relays die, by satellite": {hard, simnet.Uplink{Delay: 300 * ms, NAT: simnet.Hard}, func(w *world, _ *site) {
			w.hubs[0].Host.Stop()
			w.hubs[3].Host.Stop()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var late []time.Duration
			for seed := range uint64(30) {
				if silence := longestSilence(seed, c.records, c.clinic, c.strike); silence > 3*time.Second {
					late = append(late, silence)
				}
			}
			if t.Log("late:", late); len(late) > 3 {
				t.Fail()
			}
		})
	}
}
