package search

import (
	"net/netip"

	"golang.org/x/time/rate"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/probe"
	"qmesh/internal/network/route/rank"
	"qmesh/internal/network/route/ways"
	"qmesh/internal/network/timing"
)

const (
	// MaxSwept ways are probed at once when a flow's path fails, in each round up to lastSweep.
	MaxSwept, lastSweep = 4, 6
	// Many flows fail at once when a device is overloaded. Past sweepBurst rounds, their searches try one way at a time.
	sweepBurst = 24
)

// An Explorer probes peers by relays. Such a probe may ask the peer to punch.
type Explorer struct {
	ev      *event.Context
	ways    *ways.Map
	ranking *rank.Ranking
	prober  *probe.Prober
	spares  *Spares
	// whereabouts lists the addresses to punch to.
	whereabouts func() []netip.AddrPort

	tries  *column.Column[tries]
	sweeps *rate.Limiter
}

// tries counts those by relays. alone is set once a peer's addresses have been probed with no help from a hub.
type tries struct {
	count int
	alone bool
}

// NewExplorer returns one that has tried no way.
func NewExplorer(ev *event.Context, table *peers.Table, m *ways.Map, ranking *rank.Ranking, prober *probe.Prober, spares *Spares, whereabouts func() []netip.AddrPort) *Explorer {
	return &Explorer{
		ev: ev, ways: m, ranking: ranking, prober: prober, spares: spares, whereabouts: whereabouts,
		tries: column.New(&table.Slots, tries{}), sweeps: rate.NewLimiter(roundsPerSecond, sweepBurst),
	}
}

func (e *Explorer) tryNextWay(p *peers.Peer, punch bool) {
	all, _ := e.ways.To(p.Key)
	if len(all) == 0 || e.ev.Loopback {
		return
	}
	t := e.tries.Edit(p.Slot)
	// Two open devices have no NAT to punch. Only the first try spares the hubs, as there may be a firewall.
	if untried := !t.alone && p.RTT == 0; untried && e.ev.Open && e.ev.Dir.Open(p.Key) {
		t.alone = true
		return
	}
	way := e.shorten(all[t.count%len(all)])
	if exits := lists.Without(e.ways.Exits(), []wire.Key{p.Key}); len(way) == 0 && len(exits) > 0 { // or it would go straight to a hub again
		way = ways.Way{exits[t.count/len(all)%len(exits)]}
	}
	t.count++
	e.probeVia(p, way, punch)
}

// sweep probes a peer by several ways at once, and this device's own paths to their hubs.
func (e *Explorer) sweep(p *peers.Peer, s *search) (swept bool) {
	if !e.ev.Take(e.sweeps) {
		return false
	}
	detours := e.spares.Detours(p)
	for range min(len(detours), MaxSwept) {
		way := detours[s.swept%len(detours)]
		s.swept++
		e.prober.OpenPath(way[0], s.began)
		e.probeVia(p, way, true)
	}
	for _, exit := range e.ways.Exits() {
		e.prober.OpenPath(exit, s.began)
	}
	return len(detours) > 0
}

func (e *Explorer) probeVia(p *peers.Peer, way ways.Way, punch bool) {
	p.Turn++
	by := []ways.Way{way}
	if neighbour, ok := e.ways.NewWay(); ok && e.ev.Site.Near(neighbour) { // only as a copy, since anyone on the LAN can claim one
		by = append(by, append(ways.Way{neighbour}, way...))
	}
	pr := probe.Probe{Ask: e.prober.Fresh(p, event.Hop{}), Opening: true, Avoid: e.ranking.Avoided(p)}
	if punch {
		pr.Punch = e.whereabouts()
	}
	e.prober.SendVia(p, pr, by...)
}

// shorten names the hub that a way starts from, and opens a path of this device's own to it. A tunnel
// then need not cross the site's links, and the hub's answer gives the address to punch from.
func (e *Explorer) shorten(way ways.Way) ways.Way {
	if len(way) == 0 {
		return way
	}
	if first := way[0]; !e.ev.Dir.Open(first) {
		homes := e.ways.Homes(first)
		if len(homes) == 0 {
			e.ev.Dir.LookUp(first, e.ev.Rand.IntN(3))
			return way
		}
		way = append(ways.Way{homes[e.ev.Rand.IntN(len(homes))]}, way...)
	}
	e.prober.OpenPath(way[0], e.ev.Now-timing.Idle/2)
	return way
}
