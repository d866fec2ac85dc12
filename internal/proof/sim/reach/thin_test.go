package reach

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/proof/sim/simnet"
)

// Idle renewals take half of these uplinks, and three entries would take all that is left for a minute.
func TestLeasesHoldWhileEntriesCrossThinHubs(t *testing.T) {
	t.Parallel()
	const lease = 2 * time.Minute
	w := newWorld(4, Options{Design: Shipped})
	w.layOut(shape{sites: 46, fewest: 1, most: 3, reachable: 4, on443: 1, lease: lease})
	w.boot(false)
	alter(lists.Filter(w.sites, (*site).reachable), thin)
	w.pass(15 * time.Second)
	for range 3 {
		w.pass(5 * time.Second)
		w.issue(w.sites[5].seats[0])
	}
	for range lease / time.Second {
		w.pass(time.Second)
		if i := slices.IndexFunc(w.seats, func(s *Seat) bool { return !s.device.Leased() }); i >= 0 {
			t.Fatalf("%s had no lease at %v", w.seats[i], w.net.Now())
		}
	}
	if i := slices.IndexFunc(w.seats, func(s *Seat) bool { return s.device.Position() < 3 }); i >= 0 {
		t.Errorf("%s lacks an entry", w.seats[i])
	}
}

func TestAnEntryCrossesTheLastTwoThinHubs(t *testing.T) {
	t.Parallel()
	w := newWorld(1, Options{Design: Shipped})
	w.layOut(shape{sites: 36, fewest: 1, most: 1, reachable: 4, on443: 1, lease: 2 * time.Minute})
	w.boot(false)
	alter(lists.Filter(w.sites, (*site).reachable), thin)
	w.hubs[1].Host.Stop()
	w.hubs[2].Host.Stop()
	w.issue(w.seats[5])
	w.pass(wholeWithin)
	if slices.ContainsFunc(w.seats, func(s *Seat) bool { return s.running() && s.device.Position() == 0 }) {
		t.Error("it was not logged in time")
	}
}

// Eight devices behind hard NATs each send 1 Mbit/s to another, through three hubs of 1 Mbit/s. A ninth has a light flow.
func TestAnEntryCrossesHubsThatRelayedDataOverfills(t *testing.T) {
	t.Parallel()
	const hubs, senders = 3, 8
	w, vans := thinRelays(senders + 2)
	carried := 0
	for i, van := range vans[:senders] {
		w.net.After(time.Duration(i)*ms, func() { pour(van, vans[(i+1)%senders], request, 10*ms) })
		countData(van, &carried)
	}
	w.pass(15 * time.Second)
	light := vans[senders]
	light.peer, carried = vans[senders+1], 0
	light.carry()
	w.pass(5 * time.Second)
	light.flow = flow{answered: w.net.Now()}
	w.issue(w.sites[hubs].seats[1])
	w.pass(10 * time.Second)
	behind := lists.Filter(w.seats, func(s *Seat) bool { return s.device.Position() == 0 })
	w.pass(15 * time.Second)
	used, silence := float64(carried)/30/(hubs*1e6/8), max(light.flow.longest, w.net.Now()-light.flow.answered)
	t.Logf("%d lack the entry, the hubs relayed %.2f of what they can, and a light flow was silent for %v", len(behind), used, silence)
	if len(behind) > 0 || used < 0.4 || silence > 3*time.Second {
		t.Fail()
	}
}

// A stranger's flood overfills the hubs' downlinks by half, and one device sends 80 kB a second through them.
// With no ration 0.42 of that arrives, and under the least ration 0.06.
func TestARationThatFreesNothingIsLifted(t *testing.T) {
	t.Parallel()
	w, vans := thinRelays(3)
	var carried int
	pour(vans[0], vans[1], report, 15*ms)
	countData(vans[1], &carried)
	w.pass(5 * time.Second)
	floodHubs(vans[2], 6500*time.Microsecond)
	carried = 0
	w.pass(time.Minute)
	share := float64(carried) / 60 / 80_000
	if t.Logf("%.2f of the flow arrived", share); share < 0.2 {
		t.Fail()
	}
}

// thinRelays starts three hubs of 1 Mbit/s, four sites, and some lone devices behind hard NATs, which it returns.
func thinRelays(lone int) (w *world, vans []*Seat) { return drawThinRelays(lone, 0) }

func drawThinRelays(lone int, draw uint64) (w *world, vans []*Seat) {
	const hubs = 3
	w = newWorld(1, Options{Design: Shipped, Draw: draw})
	w.layOut(shape{sites: hubs + 4, fewest: 2, most: 2, reachable: hubs, on443: hubs, lone: lone, lease: 48 * time.Hour})
	for _, at := range w.sites[:hubs] {
		at.Set(simnet.Uplink{Delay: 10 * ms, Up: 1e6, Down: 1e6, Queue: 800 * ms, NAT: at.Uplink().NAT})
	}
	vans = w.seats[len(w.seats)-lone:]
	for _, van := range vans {
		van.home.Set(simnet.Uplink{Delay: 30 * ms, Loss: 0.01, NAT: simnet.Hard})
	}
	w.boot(false)
	return w, vans
}

// pour sends large tunnel packets of some kind for ever.
func pour(from, to *Seat, kind byte, every time.Duration) {
	d := from.device.(*stack)
	d.sendData(to.Key, append(tunnelPacket(kind), make([]byte, 1100)...))
	d.settle()
	from.Net.After(every, func() { pour(from, to, kind, every) })
}

// countData adds up the bytes of tunnel packets that reach a device.
func countData(at *Seat, bytes *int) {
	at.device.(*stack).meddle = func(_ *stack, e *route.Effects) {
		for _, p := range e.Delivered {
			if p.Type == packet.Tunnel {
				*bytes += p.Size()
			}
		}
	}
}
