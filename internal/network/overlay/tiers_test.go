package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/overlay/place"
	"qmesh/internal/network/timing"
)

// campus has eight hubs, and a large site behind NAT, which it returns.
func campus(t *testing.T, size int) (*world, []*device) {
	t.Parallel()
	w := settled(t, 8, append(slices.Repeat([]int{1}, 8), size)...)
	return w, w.sites[8]
}

func (d *device) linksOnLAN() int { return len(d.links) - len(linksOffSite(d)) }

func TestNoDevicesWorkGrowsWithItsSite(t *testing.T) {
	for _, size := range []int{70, 700} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			w, site := campus(t, size)
			for _, d := range site {
				d.keepBusy()
			}
			const while, mostLinks, mostAsksEachSecond = 30 * time.Second, 24, 25
			asks := map[*device]int{}
			w.count(while, func(_, to *device, s Send) bool {
				if s.Message.Kind == Ask {
					asks[to]++
				}
				return false
			})
			for _, d := range site {
				if rate := asks[d] / int(while/time.Second); rate > mostAsksEachSecond || d.linksOnLAN() > mostLinks {
					t.Fatalf("%s is asked %d times a second, and has %d links on its LAN", d.name, rate, d.linksOnLAN())
				}
			}
			w.wantBarred(w.sites[0][0].sign(), rtt+10*time.Millisecond)
			w.wantBarred(w.plain(8).sign(), rtt+10*time.Millisecond)
		})
	}
}

func TestASiteThatStartsAtOnceDoesNotCheckItsGatewayAtOnce(t *testing.T) {
	w, site := campus(t, 200)
	for range len(site) * int(timing.ReserveCheck) / int(time.Second) {
		if n := w.count(time.Second, func(from, to *device, _ Send) bool { return to == site[0] && from.place.Tier > 0 }); n > 20 {
			t.Fatalf("%d checks in a second", n)
		}
	}
}

func TestLiarsAndAThiefCannotCutOffAnyTier(t *testing.T) {
	w, site := campus(t, 60)
	hubs := linksOffSite(site[1:]...)
	for _, hub := range hubs {
		for _, thief := range site[1:] {
			honest := func(d *device) bool { return d != site[0] && d != hub && d != thief }
			reached := w.reach(lists.Filter(hubs, honest)[0], honest)
			if i := slices.IndexFunc(site, func(d *device) bool { return honest(d) && !reached[d] }); i >= 0 {
				t.Fatalf("the gateway, %s and %s cut off %s", hub.name, thief.name, site[i].name)
			}
		}
	}
}

// A LAN remembers its dead for minutes.
func TestTheNextTierFollowsTheGatewayWhenTheTopOneIsOff(t *testing.T) {
	w, site := campus(t, 100)
	for _, key := range sortedKeys(site[1:])[:place.TopTier] {
		w.byKey[key].off = true
	}
	w.pass(2 * time.Minute)
	if n := site[0].linksOnLAN(); n != place.TopTier*place.FanOut {
		t.Errorf("the gateway has %d links on its LAN", n)
	}
	site[0].lying = true
	w.wantBarred(w.sites[0][0].sign(), timing.Turn+2*rtt)
}

func TestEveryTierSoonKnowsThatTheGatewayHasGoneOrIsBack(t *testing.T) {
	w, site := campus(t, 300)
	gateway, d := site[0], w.plain(8)
	d.keepBusy()
	w.pass(time.Minute)
	gateway.off = true
	lower := func(from, to *device, _ Send) bool { return to == gateway && from.place.Tier > 0 }
	const while = 5 * time.Second
	if n := w.count(while, lower); n > len(site) || !slices.Contains(d.told.Silent, gateway.key) {
		t.Errorf("the lower tiers sent it %d datagrams, and one of them misses %v", n, d.told.Silent)
	}
	gateway.off = false
	gateway.start(w.roster, w.around(gateway, firstN(8)))
	if w.pass(while); d.told.Sources[0] != gateway.key {
		t.Error("it is not back in use")
	}
}

// Removed devices are sent no order, so they pass none on.
func TestAnOrderReachesADeviceWhoseSourcesItAllRemoves(t *testing.T) {
	w, site := campus(t, 300)
	gateway, d := site[0], w.plain(8)
	gateway.v = &view.View{Self: gateway.key, Roster: w.roster, Barred: map[wire.Key]struct{}{}}
	for _, p := range d.place.Sources {
		w.byKey[p.Key].lying, gateway.v.Barred[p.Key] = true, struct{}{}
	}
	order := d.place.Sources[0].Key
	gateway.do(func(now time.Duration) { gateway.Spread(now, Order{Body: order[:], From: gateway.key}) })
	w.wantBarred(order, 5*time.Millisecond, d)
}

func TestADeviceWhoseSourcesAllLieHearsFromItsGateway(t *testing.T) {
	w, _ := campus(t, 70)
	d := w.plain(8)
	for _, p := range d.place.Sources {
		w.byKey[p.Key].lying = true
	}
	w.drops = func(_, to *device, _ Send) bool { return to == d }
	order := w.sites[0][0].sign()
	w.pass(2 * rtt)
	w.drops = nil
	w.wantBarred(order, timing.IdleCheck+time.Second, d)
}

func TestADeviceOfALargeSiteWhoseSourcesAllLieHearsInTime(t *testing.T) {
	w, _ := campus(t, 500)
	d := w.plain(8)
	for _, p := range d.place.Sources {
		w.byKey[p.Key].lying = true
	}
	for range 2 { // the second comes just after any routine check that brought the first
		w.wantBarred(w.sites[0][0].sign(), Promise-5*time.Second, d)
	}
}

func TestAGatewayRepeatsTheChecksOfItsRollThatAreLost(t *testing.T) {
	w, site := campus(t, 500)
	d, toLose := w.plain(8), 2
	for _, p := range d.place.Sources {
		w.byKey[p.Key].lying = true
	}
	w.drops = func(from, to *device, s Send) bool {
		if from == site[0] && to == d && s.Message.Kind == Ask {
			toLose--
			return toLose >= 0
		}
		return from == d && to == site[0] && s.Message.Kind == Ask // or a routine check might bring the order
	}
	w.wantBarred(site[0].sign(), Promise-3*time.Second, d)
}

func TestUpgradedDevicesDoNotCountOnThoseThatTheLogHasLeftBehind(t *testing.T) {
	w, site := campus(t, 20)
	keys := sortedKeys(site[1:])
	old := append(keys[:12:12], site[0].key)
	w.forge = func(from *device, m *Message) {
		if slices.Contains(old, from.key) {
			m.Format--
		}
	}
	w.pass(time.Minute)
	for _, key := range old {
		w.byKey[key].lying = true
	}
	w.wantBarred(w.sites[0][0].sign(), time.Second, w.byKey[keys[12]], w.byKey[keys[len(keys)-1]])
}

func TestADeviceThatIsIsolatedFromItsNeighboursHearsFromItsGateway(t *testing.T) {
	w, site := campus(t, 300)
	d := w.plain(8)
	w.drops = func(from, to *device, _ Send) bool { return from == d && to != site[0] || to == d && from != site[0] }
	w.wantBarred(w.sites[0][0].sign(), Bound(Case{RTT: rtt}), d)
	if w.pass(timing.IdleCheck); !d.links[site[0].key] {
		t.Error("it has no link to its gateway")
	}
}
