package reach

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/proof/sim/simnet"
)

// These faults strike at peak traffic, and no seed draws them.
const (
	// BestHubsDie stops the quarter of the hubs that relay most.
	BestHubsDie = "best hubs die"
	// TopTierDies stops the gateway and the eight lowest keys of the largest site behind NAT, and so all its borders.
	TopTierDies = "top tier dies"
)

// atPeak strikes once uneven traffic has settled, and has an order signed at the same moment.
func (w *world) atPeak(victims func() []*Seat) {
	w.raiseTraffic()
	w.pass(20 * time.Second)
	w.strike(fault{w.Fault, func(*world) trouble { return halt(victims(), (*simnet.Host).Stop, (*Seat).start) }})
	w.Flows, w.SatelliteFlows = Waits{}, Waits{}
	w.order()
	w.pass(20 * time.Second)
	w.reckonFlows()
	for _, s := range w.seats {
		s.peer = nil
	}
}

// raiseTraffic has one idle laptop in five call a server, at a site with a wide uplink. The first of those gets about a third of the flows.
func (w *world) raiseTraffic() {
	servers := some(w.random, w.seats, w.Sites, func(s *Seat) bool { return isLaptop(s) && s.home.Uplink().Up >= 10e6 })
	if len(servers) == 0 {
		servers = w.hubs
	}
	rank := rand.NewZipf(w.random, 1.2, 1, uint64(len(servers)-1))
	for _, s := range w.seats {
		if server := servers[rank.Uint64()]; s.peer == nil && s != server && w.chance(0.2) {
			s.peer = server
			w.net.After(between(w.random, 0, 10*time.Second), s.carry)
		}
	}
}

func (w *world) bestHubs() []*Seat {
	relayed := func(s *Seat) float64 { return w.meter(s.Host.Site()).total[Tunnels] }
	hubs := slices.SortedStableFunc(slices.Values(w.hubs), func(a, b *Seat) int { return cmp.Compare(relayed(b), relayed(a)) })
	return hubs[:max(1, len(hubs)/4)]
}

func (w *world) topTier() []*Seat {
	const tier = 8
	size := func(s *site) int {
		if s.reachable() {
			return 0
		}
		return len(s.seats)
	}
	at := slices.MaxFunc(w.sites, func(a, b *site) int { return size(a) - size(b) })
	laptops := slices.SortedFunc(slices.Values(lists.Filter(at.seats, isLaptop)), func(a, b *Seat) int { return a.Key.Compare(b.Key) })
	return append(laptops[:min(tier, len(laptops))], at.seats[0])
}
