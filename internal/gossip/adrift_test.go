package gossip

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/view"
	"qmesh/internal/wire"
)

func TestEveryDeviceLooksOffSiteWhileItsGatewayIsAdrift(t *testing.T) {
	p := newPlan(t, []int{12, 1, 1, 1, 1, 1, 1})
	site := p.sites[0]
	offSite := func(key wire.Key) bool { return !slices.Contains(site, key) }
	for _, uplink := range []bool{true, false} {
		at := func(self wire.Key) surroundings {
			return surroundings{view: &view.View{Self: self, Roster: p.roster}, nearby: site, standingOf: func(key wire.Key) standing {
				if offSite(key) && !uplink {
					return failing
				}
				return linked
			}}
		}
		looking := 0
		for _, self := range site[1:] {
			s := at(self)
			s.siteAdrift = at(site[0]).adrift()
			if slices.ContainsFunc(s.demands(), func(d demand) bool {
				keys, _ := d.wanted(s.standingOf)
				return slices.ContainsFunc(keys, offSite)
			}) {
				looking++
			}
		}
		if want := map[bool]int{true: 3, false: len(site) - 1}[uplink]; looking != want {
			t.Errorf("uplink %v: %d devices look off site, want %d", uplink, looking, want)
		}
	}
}

func TestAGatewayWithNoOtherSiteIsNotAdrift(t *testing.T) {
	p := newPlan(t, []int{5})
	s := surroundings{view: &view.View{Self: p.sites[0][0], Roster: p.roster}, nearby: p.sites[0], standingOf: func(wire.Key) standing { return linked }}
	if s.adrift() {
		t.Error("the only voucher takes itself to be adrift")
	}
}

func TestOnlyScoutsSpeakForAGatewayThatWithholds(t *testing.T) {
	p := newPlan(t, []int{12, 1, 1, 1, 1, 1, 1})
	site := p.sites[0]
	for uplink, want := range map[standing]int{linked: 0, failing: 3} {
		adrift := 0
		for _, self := range site[1:] {
			s := surroundings{view: &view.View{Self: self, Roster: p.roster}, nearby: site, standingOf: func(key wire.Key) standing {
				if slices.Contains(site, key) {
					return linked
				}
				return uplink
			}}
			if s.adrift() {
				adrift++
			}
		}
		if adrift != want {
			t.Errorf("%d laptops are adrift, want %d", adrift, want)
		}
	}
}

func TestWhoseWordThatTheSiteIsAdriftCounts(t *testing.T) {
	const gateway, scout, otherScout, stranger, offSite = 0, 2, 3, 4, 5
	for name, c := range map[string]struct {
		tellers []int
		gap     time.Duration
		want    bool
	}{
		"the gateway":               {tellers: []int{gateway}, want: true},
		"one scout, twice":          {tellers: []int{scout, scout}, gap: adriftEvery},
		"two scouts":                {tellers: []int{scout, otherScout}, gap: adriftEvery, want: true},
		"two scouts, long apart":    {tellers: []int{scout, otherScout}, gap: adriftFor},
		"a scout and a stranger":    {tellers: []int{scout, stranger}},
		"a voucher at another site": {tellers: []int{offSite}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				far := wire.KeyFromSeed([32]byte{1}).Public()
				l := newLAN(t, 4, far)
				h, keys := l.hosts[1], []wire.Key{}
				l.add("stranger").start()
				for _, other := range l.hosts {
					keys = append(keys, other.key)
					other.cancel() // or it would soon speak for itself
				}
				keys = append(keys, far)
				if time.Sleep(time.Second); !slices.Contains(h.cfg.Mux.Nearby(), keys[stranger]) {
					t.Fatal("the stranger is not on the LAN")
				}
				adriftNow := func() bool {
					h.mu.Lock()
					defer h.mu.Unlock()
					return time.Now().Before(h.siteAdrift)
				}
				for _, teller := range c.tellers {
					time.Sleep(c.gap)
					h.receiveKnock(keys[teller], []byte{adrift})
				}
				if adriftNow() != c.want {
					t.Errorf("adrift is %v", !c.want)
				}
				if time.Sleep(adriftFor); adriftNow() {
					t.Error("it is still adrift, though nobody has said so again")
				}
			})
		})
	}
}
