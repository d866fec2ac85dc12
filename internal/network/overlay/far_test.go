package overlay

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/network/overlay/datagram"
)

const farRTT = 650 * time.Millisecond

// farSite starts sixteen hubs and a site on a satellite link, whose gateway then dies.
func farSite(t *testing.T) (w *world, laptops []*device) {
	t.Parallel()
	const hubs = 16
	w = newWorld(t, append(slices.Repeat([]int{1}, hubs), 8)...)
	w.queues = map[*device]time.Duration{}
	for _, d := range w.sites[hubs] {
		w.queues[d] = farRTT - rtt
	}
	w.startAll(func(d *device) Surroundings { return w.around(d, firstN(hubs)) })
	w.sites[hubs][0].off = true
	w.pass(2 * settling)
	return w, w.sites[hubs][1:]
}

// cutOff parts a site from some hubs, and returns a hub that it can still reach.
func (w *world) cutOff(site int, hubs []*device) *device {
	w.drops = func(from, to *device, s Send) bool {
		return crossing(site)(from, to, s) && (slices.Contains(hubs, from) || slices.Contains(hubs, to))
	}
	return lists.Without(w.devices, hubs)[0]
}

func TestAFarSiteWithNoGatewayHearsPastAllTheHubsThatItLinksTo(t *testing.T) {
	w, laptops := farSite(t)
	linked := linksOffSite(laptops...)
	if len(linked) != datagram.Turns {
		t.Fatalf("it has %d links to hubs", len(linked))
	}
	w.wantBarred(w.cutOff(laptops[0].site, linked).sign(), 2*rtt, laptops...)
}
