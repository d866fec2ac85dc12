package policy_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

func TestASubnetThatIsHandedToARemovedGatewayStaysClosedUntilItIsReleased(t *testing.T) {
	for _, format := range []uint64{4, 5, 6} {
		org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Format: format, Devices: chaintest.Clinics(2, 3)})
		old, heir, self := org.Key("clinic-1-gateway"), org.Key("clinic-1-device-2"), org.Key("clinic-1-device-1")
		subnet := []netip.Prefix{netip.MustParsePrefix("192.168.7.0/24")}
		edit := func(edits ...roster.MemberEdit) roster.Change {
			return org.Change(roster.Change{Seen: org.Head.Roster.Revision(), Edit: edits})
		}
		closed := func() bool {
			_, vacant := policy.NewLayout(org.Head.Roster, self).Vacancy(netip.MustParseAddr("192.168.7.9"))
			return vacant
		}
		org.Append(edit(roster.MemberEdit{Key: old, AddRoutes: subnet}))
		handover := edit(roster.MemberEdit{Key: old, DropRoutes: subnet}, roster.MemberEdit{Key: heir, AddRoutes: subnet})
		org.Append(org.Change(roster.Change{Remove: []wire.Key{heir}}))
		if org.Append(handover); !closed() {
			t.Errorf("format %d: the subnet is unguarded", format)
		}
		if org.Append(edit(roster.MemberEdit{Key: heir, DropRoutes: subnet})); closed() {
			t.Errorf("format %d: the subnet cannot be released", format)
		}
	}
}

func TestNeitherOfTwoFormerClinicsWithTheSameNumbersCanProveItsLAN(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(3, 3)})
	subnet := netip.MustParsePrefix("192.168.7.0/24")
	var memory policy.Memory
	for i, name := range []string{"clinic-1-gateway", "clinic-2-gateway"} {
		org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: org.Key(name), AddRoutes: []netip.Prefix{subnet}}}}))
		gateway, _ := org.Head.Roster.ByName(name)
		memory.Subnets = append(memory.Subnets, policy.Known{Vacancy: gateway.Vacate(subnet)})
		if l := memory.Layout(org.Head.Roster, org.Key("clinic-3-device-1")); l.Shadowed(l.Claims[0]) != (i > 0) {
			t.Errorf("with %d former clinics, one is shadowed: %t", i+1, i == 0)
		}
	}
}

// halfAHandover hands a subnet to a gateway that has just been removed.
func halfAHandover(format uint64, subnet netip.Prefix, routed ...func(*chaintest.Org)) (org *chaintest.Org, heir wire.Key) {
	org = chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Format: format, Devices: chaintest.Clinics(2, roster.MaxPlaces+2)})
	old, heir, routes := org.Key("clinic-1-gateway"), org.Key("clinic-1-device-2"), []netip.Prefix{subnet}
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: old, AddRoutes: routes}}}))
	for _, see := range routed {
		see(org)
	}
	handover := org.Change(roster.Change{Seen: org.Head.Roster.Revision(), Edit: []roster.MemberEdit{{Key: old, DropRoutes: routes}, {Key: heir, AddRoutes: routes}}})
	org.Append(org.Change(roster.Change{Remove: []wire.Key{heir}}))
	org.Append(handover)
	return org, heir
}

func forgetPlaces(org *chaintest.Org) {
	var others roster.Change
	for i := range roster.MaxPlaces {
		others.Remove = append(others.Remove, org.Key(fmt.Sprint("clinic-2-device-", i+1)))
	}
	org.Append(org.Change(others))
}

func TestLaterRemovalsReopenNoSubnet(t *testing.T) {
	subnet := netip.MustParsePrefix("192.168.7.0/24")
	org, heir := halfAHandover(roster.MergeFormat, subnet)
	forgetPlaces(org)
	if _, closed := policy.NewLayout(org.Head.Roster, org.Key("clinic-1-device-1")).Vacancy(subnet.Addr()); !closed {
		t.Error("the subnet is unguarded")
	}
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: heir, DropRoutes: []netip.Prefix{subnet}}}}))
	if closed := org.Head.Roster.Closed(); len(closed) > 0 {
		t.Errorf("%v cannot be released", closed)
	}
}

func TestNoRangeTakesASubnetThatHalfAHandoverClosed(t *testing.T) {
	subnet := netip.MustParsePrefix("192.168.7.0/24")
	org, _ := halfAHandover(4, subnet)
	if err := org.Head.Roster.CheckReopening(roster.Change{Networks: []roster.NetworkEdit{{Range: subnet}}}); !errors.Is(err, roster.ErrTaken) {
		t.Errorf("got %v", err)
	}
}

// overtakenHandover returns a handover of 192.168.6.0/24 that a rival change has spoilt.
func overtakenHandover(format uint64, rival string) (*chaintest.Org, roster.Change) {
	subnet, wider := []netip.Prefix{netip.MustParsePrefix("192.168.6.0/24")}, []netip.Prefix{netip.MustParsePrefix("192.168.6.0/23")}
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Format: format, Devices: chaintest.Clinics(2, 5)})
	old, heir := org.Key("clinic-1-device-3"), org.Key("clinic-1-device-2")
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: old, AddRoutes: subnet}}}))
	handover := org.Change(roster.Change{Seen: org.Head.Roster.Revision(), Edit: []roster.MemberEdit{{Key: old, DropRoutes: subnet}, {Key: heir, AddRoutes: wider}}})
	first := roster.Change{Edit: []roster.MemberEdit{{Key: org.Key("clinic-1-gateway"), AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.7.0/24")}}}}
	switch rival {
	case "moved":
		first.Edit = []roster.MemberEdit{{Key: heir, Leave: []string{"clinic-1"}, Join: []string{"clinic-2"}}}
	case "taken and removed":
		first.Remove = []wire.Key{old}
	}
	org.Append(org.Change(first))
	return org, handover
}

func TestAHandoverThatFailsAtALiveGatewayReleasesNothing(t *testing.T) {
	for _, format := range []uint64{4, 5, 6} {
		for _, rival := range []string{"taken", "moved", "taken and removed"} {
			org, handover := overtakenHandover(format, rival)
			self, subnet := org.Key("clinic-1-device-1"), handover.Edit[0].DropRoutes
			if _, err := org.Head.Roster.Forecast().Then(handover); format == 4 {
				if !errors.Is(err, roster.ErrOldFormat) {
					t.Errorf("%s: in format 4 the tools say %v", rival, err)
				}
				continue
			}
			org.Append(handover)
			if !slices.ContainsFunc(policy.NewLayout(org.Head.Roster, self).Claims, func(c policy.Claim) bool { return c.Hosts == subnet[0] }) {
				t.Errorf("%s: the subnet is unguarded", rival)
			}
		}
	}
}

// A laptop is restarted for each look at the log, and keeps only what it has saved.
type laptop struct{ saved []byte }

func (l *laptop) look(t *testing.T, org *chaintest.Org) *policy.Layout {
	t.Helper()
	var memory policy.Memory
	if err := json.Unmarshal(l.saved, &memory); err != nil && l.saved != nil {
		t.Fatal(err)
	}
	layout := memory.Gate().Layout(&view.View{Self: org.Key("clinic-1-device-1"), Roster: org.Head.Roster, Position: org.Head.Header.Position})
	l.saved, _ = json.Marshal(layout.Memory)
	return layout
}

func TestALaptopThatMissedHalfAHandoverAndManyRemovalsGoesOnGuarding(t *testing.T) {
	subnet := netip.MustParsePrefix("192.168.7.0/24")
	var off laptop
	org, _ := halfAHandover(4, subnet, func(org *chaintest.Org) { off.look(t, org) })
	forgetPlaces(org)
	for i := range 3 {
		if l := off.look(t, org); len(l.Claims) != 1 || !l.Former(subnet) || len(l.Routes) > 0 {
			t.Fatalf("look %d: it claims %v and routes %v", i, l.Claims, l.Routes)
		}
	}
	gateway, routes := org.Key("clinic-1-gateway"), []netip.Prefix{subnet}
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: gateway, AddRoutes: routes}}}))
	if l := off.look(t, org); len(l.Claims) != 1 || len(l.Routes) != 1 {
		t.Errorf("routed again, it claims %v and routes %v", l.Claims, l.Routes)
	}
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: gateway, DropRoutes: routes}}}))
	if l := off.look(t, org); len(l.Claims) != 1 || !l.Former(subnet) {
		t.Errorf("after what may be a release, it claims %v", l.Claims)
	}
	org.Append(org.Change(roster.Change{Format: roster.SubnetFormat}))
	if l := off.look(t, org); len(l.Claims) > 0 {
		t.Errorf("after a switch that finds those numbers nowhere, it claims %v", l.Claims)
	}
}

func TestALaptopThatWasOffTellsASubnetThatMovedFromOneThatWasReleased(t *testing.T) {
	routes := []netip.Prefix{netip.MustParsePrefix("192.168.7.0/24")}
	moved := []string{
		"handover move",
		"move-old hand-stranger",
		"move-old old-joins hand-stranger old-leaves",
		"move-old hand-stranger move-old-on",
		"move-old remove-old route-stranger",
		"handover hand-back look handover move",
		"both",
		"remove-old route move",
		"handover move remove-heir",
		"handover move pass-on",
		"handover move pass-on move-on",
		"handover move forget",
		"move-old old-joins hand-third",
		"route-third release-third move-old hand-stranger old-joins old-leaves",
		"move-old hand-stranger move-old-on route-old release",
	}
	released := []string{
		"route-stranger release move-old",
		"route-third move-old release old-joins",
		"route-stranger release move-old remove-old",
		"route-stranger handover release-heir move",
		"route-stranger handover move-old release-heir",
		"route-third move-old release move-old-on",
		"route-stranger handover forget look release-heir move-old",
		"handover move release-heir",
		"handover release-heir move",
		"release route-stranger",
		"release move route-stranger",
		"move route release",
		"forget look release",
		"handover move look release-heir",
		"route-third move-old release old-joins old-leaves",
		"forget release",
	}
	for _, story := range slices.Concat(moved, released) {
		for _, format := range []uint64{4, 5, roster.SubnetFormat} {
			org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Format: format, Devices: chaintest.Clinics(3, 4)})
			old, heir, stranger := org.Key("clinic-1-device-3"), org.Key("clinic-1-device-2"), org.Key("clinic-2-device-1")
			drop, take := roster.MemberEdit{Key: old, DropRoutes: routes}, roster.MemberEdit{Key: heir, AddRoutes: routes}
			move := roster.MemberEdit{Key: heir, Leave: []string{"clinic-1"}, Join: []string{"clinic-2"}}
			edits := map[string][]roster.MemberEdit{
				"handover": {drop, take}, "move": {move}, "both": {drop, take, move}, "release": {drop}, "route": {take},
				"move-old":       {{Key: old, Leave: move.Leave, Join: move.Join}},
				"move-old-on":    {{Key: old, Leave: move.Join, Join: []string{"clinic-3"}}},
				"hand-stranger":  {drop, {Key: stranger, AddRoutes: routes}},
				"hand-back":      {{Key: heir, DropRoutes: routes}, {Key: old, AddRoutes: routes}},
				"route-third":    {{Key: org.Key("clinic-3-device-1"), AddRoutes: routes}},
				"release-third":  {{Key: org.Key("clinic-3-device-1"), DropRoutes: routes}},
				"hand-third":     {drop, {Key: org.Key("clinic-3-device-1"), AddRoutes: routes}},
				"route-old":      {{Key: old, AddRoutes: routes}},
				"old-joins":      {{Key: old, Join: []string{"clinic-3"}}},
				"old-leaves":     {{Key: old, Leave: []string{"clinic-3"}}},
				"pass-on":        {{Key: heir, DropRoutes: routes}, {Key: stranger, AddRoutes: routes}},
				"move-on":        {{Key: stranger, Leave: []string{"clinic-2"}, Join: []string{"clinic-3"}}},
				"release-heir":   {{Key: heir, DropRoutes: routes}},
				"route-stranger": {{Key: stranger, AddRoutes: routes}},
			}
			removals := map[string][]wire.Key{"remove-old": {old}, "remove-heir": {heir}}
			apply := func(c roster.Change) {
				c.Seen = org.Head.Roster.Revision()
				org.Append(org.Change(c))
			}
			apply(roster.Change{Edit: []roster.MemberEdit{{Key: old, AddRoutes: routes}}})
			var off laptop
			for step := range strings.FieldsSeq("look " + story + " look") {
				switch step {
				case "look":
					off.look(t, org)
				case "forget":
					for i := range roster.MaxPrecedents {
						apply(roster.Change{Edit: []roster.MemberEdit{{Key: stranger, Owner: new(fmt.Sprint("nurse-", i))}}})
					}
				default:
					apply(roster.Change{Edit: edits[step], Remove: removals[step]})
				}
			}
			guarded := slices.Contains(moved, story) || format < roster.SubnetFormat
			if l := off.look(t, org); (len(l.Claims) > 0) != guarded {
				t.Errorf("%s, in format %d: it claims %v and routes %v", story, format, l.Claims, l.Routes)
			}
		}
	}
}

// Format 4 then holds what it would after a deliberate release.
func TestAnOvertakenHandoverLeavesItsSubnetGuardedInFormat4(t *testing.T) {
	org, handover := overtakenHandover(4, "taken")
	var on laptop
	on.look(t, org)
	if org.Append(handover); !guards(on.look(t, org), handover.Edit[0].DropRoutes[0]) {
		t.Error("the subnet is unguarded")
	}
}

// Format 1 holds what it would after a release, and a new route at another clinic. No switch can tell more.
func TestALaptopThatWasOffGuardsASubnetThatMovedInFormat1(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Format: 1, Devices: chaintest.Clinics(2, 4)})
	old, heir, routes := org.Key("clinic-1-device-3"), org.Key("clinic-1-device-2"), []netip.Prefix{netip.MustParsePrefix("192.168.7.0/24")}
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: old, AddRoutes: routes}}}))
	var off laptop
	off.look(t, org)
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: old, DropRoutes: routes}, {Key: heir, AddRoutes: routes}}}))
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: heir, Leave: []string{"clinic-1"}, Join: []string{"clinic-2"}}}}))
	for range 2 {
		if !guards(off.look(t, org), routes[0]) {
			t.Errorf("in format %d the subnet is unguarded", org.Head.Roster.Format())
		}
		org.Append(org.Change(roster.Change{Format: roster.SubnetFormat}))
	}
}

func TestAfterTheSwitchTheAdminsCanSayThatAnUntracedSubnetWasReleased(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Format: 5, Devices: chaintest.Clinics(2, 3)})
	own, routes := org.Key("clinic-1-gateway"), []netip.Prefix{netip.MustParsePrefix("192.168.7.0/24")}
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: own, AddRoutes: routes}, {Key: org.Key("clinic-2-gateway"), AddRoutes: routes}}}))
	var on laptop
	release := roster.Change{Edit: []roster.MemberEdit{{Key: own, DropRoutes: routes}}}
	for i, c := range []roster.Change{release, {Format: roster.SubnetFormat}, release} {
		if !guards(on.look(t, org), routes[0]) {
			t.Errorf("before change %d the subnet is unguarded", i)
		}
		org.Append(org.Change(c))
	}
	if l := on.look(t, org); len(l.Claims)+len(l.Memory.Subnets) > 0 {
		t.Errorf("it claims %v, and remembers %v", l.Claims, l.Memory.Subnets)
	}
}

func TestTheAdminsCanReleaseASubnetThatFormat1Forgot(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Format: 1, Devices: chaintest.Clinics(1, 4)})
	old, routes := org.Key("clinic-1-device-3"), []netip.Prefix{netip.MustParsePrefix("192.168.7.0/24")}
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: old, AddRoutes: routes}}}))
	var on laptop
	for i, c := range []roster.Change{{Remove: []wire.Key{old}}, {Format: roster.SubnetFormat}, {Edit: []roster.MemberEdit{{Key: old, DropRoutes: routes}}}} {
		if !guards(on.look(t, org), routes[0]) {
			t.Errorf("before change %d the subnet is unguarded", i)
		}
		org.Append(org.Change(c))
	}
	if l := on.look(t, org); len(l.Claims) > 0 {
		t.Errorf("it claims %v", l.Claims)
	}
}

func TestAnotherLogsIdsReleaseNothing(t *testing.T) {
	subnet := netip.MustParsePrefix("192.168.7.0/24")
	var moved laptop
	for seed := range uint64(2) {
		org := chaintest.New(chaintest.Spec{Seed: seed + 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(1, 3)})
		org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: org.Key("clinic-1-gateway"), AddRoutes: []netip.Prefix{subnet}}}}))
		if seed > 0 {
			org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: org.Key("clinic-1-gateway"), DropRoutes: []netip.Prefix{subnet}}}}))
		}
		if !guards(moved.look(t, org), subnet) {
			t.Errorf("in log %d the subnet is unguarded", seed)
		}
	}
}

func guards(l *policy.Layout, hosts netip.Prefix) bool {
	return slices.ContainsFunc(l.Claims, func(c policy.Claim) bool { return c.Hosts.Bits() <= hosts.Bits() && c.Hosts.Overlaps(hosts) })
}
