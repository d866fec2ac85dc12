package reach

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/proof/sim/simnet"
)

// A mixedFlow has one packet in each period, of a kind that gets replies or of one that does not.
type mixedFlow struct {
	from, to *Seat
	kind     int
	every    time.Duration
	// heard is when its last packet or reply arrived. It was silent for longest beyond its period, from began.
	heard, began, longest time.Duration
	// opened is the run of its sender whose handshake has been answered.
	opened Device
}

func (f *mixedFlow) String() string {
	return fmt.Sprintf("%v from %v to %v at %v (%s every %v)", f.longest.Round(10*ms), f.from, f.to, f.began.Round(10*ms), [...]string{request: "requests", report: "reports"}[f.kind], f.every)
}

func (f *mixedFlow) hear(now time.Duration) {
	if silent := now - f.heard - f.every; silent > f.longest {
		f.began, f.longest = f.heard, silent
	}
	f.heard = now
}

// A mixedMesh is a health system in small: every kind of uplink, and flows between them all.
type mixedMesh struct {
	*world
	flows map[[2]wire.Key]*mixedFlow
}

func newMixedMesh(seed uint64, o Options) *mixedMesh {
	m := &mixedMesh{flows: map[[2]wire.Key]*mixedFlow{}}
	o.Design = Design{weakness{meddle: m.watch}.start, bound}
	m.world = newWorld(ListedFrom+1+3*seed, o)
	for _, at := range m.addSites("town", 6, 3, uplinks[0]) {
		m.advertise(at.seats[0], true)
		at.seats[0].declared = 1_000_000
	}
	for _, at := range m.addSites("forwarded", 4, 1, uplinks[1]) {
		m.advertise(at.seats[0], false)
		at.seats[0].declared = 10_000
	}
	m.addSites("dsl", 3, 6, uplinks[3])
	m.addSites("mobile", 2, 18, mobile)
	m.addSites("walled", 2, 6, walled)
	m.addSites("satellite", 1, 4, satellite)
	m.Sites = len(m.sites)
	for _, at := range slices.Concat(m.addSites("road", 6, 1, mobile), m.addSites("hotel", 3, 1, walled)) {
		at.seats[0].Voucher = false
	}
	m.invite()
	m.enrol(roster.DefaultLease)
	m.watchLoad()
	m.boot(false)
	laptops := lists.Filter(m.seats, isLaptop)
	for _, from := range laptops {
		if to := oneOf(m.random, laptops...); to.home != from.home && m.flows[[2]wire.Key{to.Key, from.Key}] == nil {
			f := &mixedFlow{from: from, to: to, kind: oneOf(m.random, request, report), every: oneOf(m.random, 500*ms, time.Second)}
			m.flows[[2]wire.Key{from.Key, to.Key}] = f
			m.net.After(between(m.random, 0, 5*time.Second), func() { m.send(f) })
		}
	}
	m.pass(between(m.random, 20*time.Second, 30*time.Second))
	return m
}

var walled = simnet.Uplink{Delay: 25 * ms, Loss: 0.005, Up: 5e6, Down: 20e6, Queue: 200 * ms, NAT: simnet.Hard, NoUDP: true, OnlyPort: 443}

func (m *mixedMesh) addSites(name string, count, devices int, u simnet.Uplink) (added []*site) {
	for i := range count {
		at := m.addSite(fmt.Sprint(name, i), u)
		for j := range devices {
			m.addSeat(at, fmt.Sprint(at.name, "-", j)).Voucher = j == 0
		}
		added = append(added, at)
	}
	return added
}

func (m *mixedMesh) send(f *mixedFlow) {
	if !f.from.running() || !f.to.running() {
		f.heard = m.net.Now()
	}
	f.step()
	m.net.After(f.every, func() { m.send(f) })
}

// step sends a packet, or a handshake if the sender has no session yet.
func (f *mixedFlow) step() {
	switch d := f.from.device.(*stack); {
	case !f.from.running() || !d.Leased():
	case f.opened != f.from.device:
		d.routes.Send(d.now(), f.to.Key, packet.Handshakes, []byte{request})
		d.settle()
	default:
		d.sendData(f.to.Key, tunnelPackets[f.kind])
		d.overlay.Carrying(d.now())
		d.settle()
	}
}

func (m *mixedMesh) watch(d *stack, e *route.Effects) {
	for _, p := range e.Delivered {
		switch f := cmp.Or(m.flows[[2]wire.Key{p.From, d.Key}], m.flows[[2]wire.Key{d.Key, p.From}]); {
		case f == nil:
		case p.Type == packet.Tunnel && !p.Keepalive() && p.Body[1] != request:
			f.hear(d.now())
		case p.Channel != packet.Handshakes:
		case p.Body[0] == request:
			d.routes.Send(d.now(), p.From, packet.Handshakes, []byte{response})
		case f.opened != Device(d):
			f.opened = d
			m.net.After(0, f.step)
		}
	}
}

func (m *mixedMesh) named(prefixes ...string) []*site {
	return lists.Filter(m.sites, func(s *site) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(s.name, prefix) })
	})
}

func gatewaysOf(sites []*site) []*Seat {
	return lists.Map(sites, func(s *site) *Seat { return s.seats[0] })
}

// silences strikes, and returns the flows, the most silent first.
func (m *mixedMesh) silences(strike func(*mixedMesh)) (flows []*mixedFlow) {
	for _, f := range m.flows {
		f.longest, flows = 0, append(flows, f)
	}
	m.trace("the fault strikes")
	strike(m)
	m.pass(15 * time.Second)
	for _, f := range flows {
		f.hear(m.net.Now())
	}
	slices.SortFunc(flows, func(a, b *mixedFlow) int {
		return cmp.Or(cmp.Compare(b.longest, a.longest), a.from.Key.Compare(b.from.Key))
	})
	return flows
}

func (m *mixedMesh) outage(struck []*Seat, begin func(*simnet.Host), end func(*Seat), lasts time.Duration) {
	undo := halt(struck, begin, end).undo
	m.pass(lasts)
	undo()
}

func renumberAll(sites []*site) {
	for _, at := range sites {
		at.Renumber()
	}
}

var mixedFaults = map[string]func(*mixedMesh){
	"calm": func(*mixedMesh) {},
	"hubs-die": func(m *mixedMesh) {
		m.outage(gatewaysOf(m.named("town0", "town1")), (*simnet.Host).Stop, (*Seat).start, 20*time.Second)
	},
	"hub-pauses": func(m *mixedMesh) {
		m.outage(gatewaysOf(m.named("town0")), (*simnet.Host).Pause, (*Seat).resume, 10*time.Second)
	},
	"gateways-die": func(m *mixedMesh) {
		m.outage(gatewaysOf(m.named("dsl", "mobile", "walled", "satellite")), (*simnet.Host).Stop, (*Seat).start, 20*time.Second)
	},
	"carrier-renumbers": func(m *mixedMesh) { renumberAll(m.named("mobile", "road", "dsl")) },
	"walled-renumber":   func(m *mixedMesh) { renumberAll(m.named("walled", "hotel")) },
	"renumber-with-no-gateway": func(m *mixedMesh) {
		halt(gatewaysOf(m.named("mobile", "dsl")), (*simnet.Host).Stop, (*Seat).start)
		m.pass(between(m.random, 0, 20*time.Second))
		renumberAll(m.named("mobile", "dsl"))
	},
	"callers-restart-with-no-holders": func(m *mixedMesh) {
		halt(gatewaysOf(m.named("mobile")), (*simnet.Host).Stop, (*Seat).start)
		m.pass(20 * time.Second)
		halt(gatewaysOf(m.named("town0", "town1", "town2")), (*simnet.Host).Stop, (*Seat).start)
		m.pass(25 * time.Second)
		callers := lists.Filter(m.seats, func(s *Seat) bool { return isLaptop(s) && len(s.home.seats) <= 3 })
		m.outage(callers, (*simnet.Host).Stop, (*Seat).start, 3*time.Second)
	},
	"laptops-crash-with-no-gateway": func(m *mixedMesh) {
		halt(gatewaysOf(m.named("mobile0", "dsl0", "walled0", "forwarded0", "forwarded1")), (*simnet.Host).Stop, (*Seat).start)
		m.pass(5 * time.Second)
		for range 40 {
			free := func(s *Seat) bool { return isLaptop(s) && s.running() }
			killed := halt(some(m.random, m.seats, 1, free), (*simnet.Host).Stop, (*Seat).start)
			paused := halt(some(m.random, m.seats, 1, free), (*simnet.Host).Pause, (*Seat).resume)
			m.trace("%s is killed, and %s paused", killed.name, paused.name)
			m.net.After(3*time.Second, killed.undo)
			m.net.After(5*time.Second, paused.undo)
			m.pass(time.Second)
		}
	},
}

// BenchmarkSilences gives the flows' longest silences under each fault, with one seed in each round. The target is none of over 3 s.
//
//	go test ./internal/proof/sim/reach -run - -bench Silences -benchtime 20x
func BenchmarkSilences(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(mixedFaults)) {
		b.Run(name, func(b *testing.B) {
			var all []*mixedFlow
			for seed := uint64(0); b.Loop(); seed++ {
				all = append(all, newMixedMesh(seed, Options{}).silences(mixedFaults[name])...)
			}
			slices.SortStableFunc(all, func(a, b *mixedFlow) int { return cmp.Compare(b.longest, a.longest) })
			late := lists.Filter(all, func(f *mixedFlow) bool { return f.longest > 3*time.Second })
			b.ReportMetric(float64(len(late)), "over-3s")
			b.ReportMetric(all[len(all)/100].longest.Seconds(), "s-99%")
			b.Logf("the longest of %d: %v", len(all), all[0])
		})
	}
}
