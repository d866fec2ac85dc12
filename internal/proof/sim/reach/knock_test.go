package reach

import (
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/proof/sim/simnet"
)

func TestALargeSiteHearsByOneLaptopsTCP(t *testing.T) {
	t.Parallel()
	for seed, opensAfter := range []time.Duration{0, time.Minute} {
		w := newWorld(uint64(seed), Options{Design: Shipped})
		w.layOut(shape{sites: 5, fewest: 28, most: 28, reachable: 4, on443: 4, lease: 48 * time.Hour})
		w.boot(false)
		clinic := lists.Filter(w.sites, func(s *site) bool { return !s.reachable() })[0]
		laptop := clinic.seats[1]
		for _, s := range clinic.seats[1:] {
			if s.Key.Compare(laptop.Key) > 0 {
				laptop = s
			}
		}
		here, there := w.hostsAt(clinic), w.hostsAt(lists.Filter(w.sites, (*site).reachable)...)
		cuts := []*simnet.Cut{w.net.Cut(here, there), w.net.Cut(there, here)}
		w.pass(opensAfter)
		for _, c := range cuts {
			c.Open([]*simnet.Host{laptop.Host}, []*simnet.Host{w.hubs[0].Host}, true)
		}
		w.issue(w.hubs[1])
		if w.pass(promised); !clinic.seats[0].held.Has(0) {
			t.Errorf("the gateway was late, with a way that opened %v after the cut", opensAfter)
		}
	}
}
