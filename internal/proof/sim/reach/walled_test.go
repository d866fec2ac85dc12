package reach

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/core/roster"
	"qmesh/internal/proof/sim/simnet"
)

// amongWideHubs lays out eight hubs that offer port 443 and sixteen thin ones that do not. Each of six walled
// sites has a laptop that calls a server at a hub's site, and one that calls a server behind NAT.
func amongWideHubs(seed uint64, o Options) (w *world, callers []*Seat) {
	w = newWorld(ListedFrom+3*seed, o)
	add := func(name string, devices int, u simnet.Uplink) *site {
		at := w.addSite(name, u)
		for i := range devices {
			w.addSeat(at, fmt.Sprint(name, "-", i)).Voucher = i == 0
		}
		return at
	}
	for i := range 8 {
		hub := add(fmt.Sprint("town", i), 2, uplinks[0]).seats[0]
		w.advertise(hub, true)
		hub.declared = 1_000_000
	}
	for i := range 16 {
		hub := add(fmt.Sprint("forwarded", i), 1, uplinks[1]).seats[0]
		w.advertise(hub, false)
		hub.declared = 10_000
	}
	desk := add("desk", 3, uplinks[3])
	for i := range 6 {
		at := add(fmt.Sprint("walled", i), 8, walled)
		at.seats[1].peer, at.seats[2].peer = w.sites[i].seats[1], desk.seats[1]
		callers = append(callers, at.seats[1:3]...)
	}
	w.Sites = len(w.sites)
	w.invite()
	w.enrol(roster.DefaultLease)
	w.watchLoad()
	w.boot(false)
	return w, callers
}

// About one flow in 200 takes longer, so nine in ten must be in time.
func TestWalledSitesKeepTheirFlowsWhenThreeWideHubsDie(t *testing.T) {
	t.Parallel()
	var silences []time.Duration
	for seed := range uint64(3) {
		w, callers := amongWideHubs(seed, Options{Design: Shipped, OneWay: seed == 0})
		for _, s := range callers {
			s.flow.longest = 0
		}
		for _, hub := range w.hubs[:3] {
			hub.Host.Stop()
		}
		w.pass(15 * time.Second)
		for _, s := range callers {
			silences = append(silences, max(s.flow.longest, w.net.Now()-s.flow.answered))
		}
	}
	if slices.Sort(silences); silences[len(silences)*9/10] > 3*time.Second || silences[len(silences)-1] > 10*time.Second {
		t.Errorf("the flows were silent for %v", silences)
	}
}
