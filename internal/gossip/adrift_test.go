package gossip

import (
	"slices"
	"testing"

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
