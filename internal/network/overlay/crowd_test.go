package overlay

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/network/timing"
)

// callersOfALargeMesh runs 6 hubs and some lone devices, of a mesh of 20,000.
func callersOfALargeMesh(t *testing.T, count int) (w *world, hubs, callers []*device) {
	const hubCount = 6
	w = newWorld(t, append(slices.Repeat([]int{1}, hubCount), 20_000)...)
	absent := w.sites[hubCount]
	w.devices, w.sites = w.devices[:hubCount:hubCount], w.sites[:hubCount]
	around := w.around(w.devices[0], firstN(hubCount))
	for i, d := range absent[1 : 1+count] {
		d.site, w.devices = hubCount+i, append(w.devices, d)
	}
	w.startAll(func(*device) Surroundings { return Surroundings{Hubs: around.Hubs} })
	return w, w.devices[:hubCount], w.devices[hubCount:]
}

func TestALateHubGetsFewCopiesAndPassesNoneToTheOtherHubs(t *testing.T) {
	t.Parallel()
	w, hubs, _ := callersOfALargeMesh(t, 600)
	late, isHub := hubs[2], func(d *device) bool { return slices.Contains(hubs, d) }
	callers := len(slices.DeleteFunc(slices.Clone(w.devices), func(d *device) bool { return isHub(d) || !late.peers.Follows(late.peers.Get(d.key)) }))
	var copies, across int
	w.drops = func(from, to *device, s Send) bool {
		switch {
		case s.Message.Kind == Offer && to == late && !isHub(from):
			copies++
		case s.Message.Kind == Offer && from == late && isHub(to):
			across++
		}
		return to == late && isHub(from) && s.Message.Kind <= Offer // which covers its links
	}
	order := hubs[0].sign()
	w.wantBarred(order, 2*time.Second)
	w.pass(5 * time.Second)
	if t.Logf("%d copies from %d callers, and %d to the hubs", copies, callers, across); copies > callers/10 || across > 0 {
		t.Error("that is too many")
	}
}

func TestOneCallerAloneBringsAHubAnOrder(t *testing.T) {
	t.Parallel()
	w, hubs, callers := callersOfALargeMesh(t, 40)
	late := hubs[2]
	for _, only := range callers {
		if !only.tells(only.peers.Get(late.key)) {
			continue
		}
		w.drops = func(from, to *device, s Send) bool { return to == late && from != only && s.Message.Kind <= Offer }
		w.wantBarred(hubs[0].sign(), 3*time.Second, late)
		w.pass(timing.Early)
	}
}

func TestATickTendsFewOfAHubsCallers(t *testing.T) {
	t.Parallel()
	w, hubs, _ := callersOfALargeMesh(t, 600)
	hub := hubs[0]
	hub.do(hub.Tick)
	w.pass(100 * time.Millisecond)
	hub.peers.RouseDue()
	if tended, all := len(hub.peers.Awake()), len(hub.peers.All()); all < 200 || tended > all/10 {
		t.Errorf("a tick tends %d of %d peers", tended, all)
	}
}
