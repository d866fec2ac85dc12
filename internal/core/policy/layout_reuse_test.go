package policy

import (
	"fmt"
	"net/netip"
	"reflect"
	"testing"

	"github.com/gaissmai/bart"
	"pgregory.net/rapid"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

func TestALayoutThatIsKeptMatchesOneMadeAfresh(t *testing.T) {
	devices := append(chaintest.Clinics(3, 3), chaintest.Device{Name: "phone", Networks: []string{"clinic-2"}, Via: "clinic-1-gateway"})
	org := chaintest.New(chaintest.Spec{Admins: 1, Devices: devices[:4]})
	org.Append(roster.Change{Networks: []roster.NetworkEdit{{Name: "clinic-3", Range: netip.MustParsePrefix("10.3.0.0/24")}}}, org.Add(devices[4:]...))
	var keys []wire.Key
	for _, d := range devices {
		keys = append(keys, d.Member(0).Key)
	}
	key, network := rapid.SampledFrom(keys), rapid.SampledFrom([]string{"clinic-1", "clinic-2", "clinic-3"})
	change := rapid.Custom(func(t *rapid.T) roster.Change {
		subnet, networks := []netip.Prefix{chaintest.Subnet(rapid.IntRange(0, 1).Draw(t, "subnet"))}, []string{network.Draw(t, "network")}
		edit := rapid.SampledFrom([]roster.MemberEdit{
			{AddRoutes: subnet}, {Join: networks}, {Tag: []string{"nurse"}}, {DropRoutes: subnet}, {Leave: networks}, {Via: key.Draw(t, "via")},
			{AddRoutes: subnet, Standby: &roster.Pairing{Gateway: keys[0], Shared: []netip.Addr{subnet[0].Addr().Next()}}},
		}).Draw(t, "edit")
		edit.Key = key.Draw(t, "device")
		rule := roster.Rule{From: roster.Selector{Network: network.Draw(t, "from"), Tag: "nurse"}, To: roster.Selector{Subnet: subnet[0]}}
		return rapid.SampledFrom([]roster.Change{
			{Edit: []roster.MemberEdit{edit}}, {Edit: []roster.MemberEdit{edit}}, {Edit: []roster.MemberEdit{edit}},
			{Networks: []roster.NetworkEdit{{Name: networks[0], Rules: &[]roster.Rule{rule}}}}, {Remove: []wire.Key{edit.Key}},
		}).Draw(t, "change")
	})
	reused := 0
	rapid.Check(t, func(t *rapid.T) {
		v, kept, afresh := view.View{Self: key.Draw(t, "self"), Roster: org.Head.Roster}, &Layout{}, &Layout{}
		for _, c := range rapid.SliceOfN(change, 20, 40).Draw(t, "changes") {
			for _, c := range []roster.Change{c, {}} {
				v.Roster, _ = v.Roster.Apply(c)
				v.Position, afresh.steady = v.Position+1, false
				last := kept
				if kept, afresh = kept.next(&v), afresh.next(&v); kept.plain == last.plain {
					reused++
				}
				if got, want := shown(kept), shown(afresh); !reflect.DeepEqual(got, want) {
					t.Fatalf("got %v, want %v", got, want)
				}
			}
		}
	})
	if reused == 0 {
		t.Error("no layout was ever kept")
	}
}

func shown(l *Layout) []any {
	all := []any{l.Principal, l.Ranges, l.Routes, l.Claims, l.Warnings, l.Memory, l.Subnets(), l.Since()}
	for _, table := range []*bart.Table[entrance]{l.aliases, l.plain} {
		for prefix, e := range table.AllSorted() {
			all = append(all, fmt.Sprintf("%s %p %v", prefix, e.gateway, e.Alias))
		}
	}
	for _, seen := range l.phones { // there is one at most
		all = append(all, seen.Roster == l.Roster, shown(seen))
	}
	return all
}
