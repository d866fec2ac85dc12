package roster_test

import (
	"net/netip"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

func handover(r *roster.Roster, from, to string) roster.Change {
	return roster.Change{Seen: r.Revision(), Edit: []roster.MemberEdit{{Key: key(from), DropRoutes: pairSubnet}, {Key: key(to), AddRoutes: pairSubnet}}}
}

func wantOnlySubnet(t *testing.T, r *roster.Roster, id roster.SubnetID, gateway string, state roster.SubnetState) {
	t.Helper()
	if all := r.Subnets(); len(all) != 1 || all[0].ID != id || all[0].Gateway != key(gateway) || all[0].State != state {
		t.Fatalf("the subnets are %+v, want %d behind %s in state %d", all, id, gateway, state)
	}
}

func TestASubnetKeepsItsIDUntilItIsReleased(t *testing.T) {
	r := pairedCoop(t, roster.SubnetFormat)
	var id roster.SubnetID
	for _, s := range r.Subnets() {
		if s.Gateway != key("first") {
			r = apply(t, r, roster.Change{Edit: []roster.MemberEdit{{Key: s.Gateway, DropRoutes: []netip.Prefix{s.Hosts}}}})
		} else {
			id = s.ID
		}
	}
	r = inTurn(r, removing("first"))
	wantOnlySubnet(t, r, id, "spare", roster.Routed)
	r = inTurn(r, removing("spare"))
	wantOnlySubnet(t, r, id, "spare", roster.Closed)
	r = inTurn(r, replacing("spare", "heir"))
	wantOnlySubnet(t, r, id, "heir", roster.Routed)
	r = inTurn(r, handover(r, "heir", "bystander"))
	wantOnlySubnet(t, r, id, "bystander", roster.Routed)

	released := inTurn(r, editing(r, "bystander", roster.MemberEdit{DropRoutes: pairSubnet}))
	if routes := released.ReleasedSince(r); !slices.Equal(routes, []roster.Route{r.Subnets()[0].Route()}) {
		t.Errorf("it has released %v", routes)
	}
	wantOnlySubnet(t, inTurn(released, editing(released, "bystander", roster.MemberEdit{AddRoutes: pairSubnet})), r.LastSubnet()+1, "bystander", roster.Routed)
}

func TestAClosingWithdrawsARouteAndReleasesNothingWhateverItRacesWith(t *testing.T) {
	r := pairedCoop(t, roster.SubnetFormat)
	closing := editing(r, "first", roster.Closing(key("first"), pairSubnet))
	for name, rival := range map[string]roster.Change{
		"nothing": {}, "itself": closing, "a removal": removing("first"), "both removals": removing("first", "spare"),
		"a replacement": swapping("first", "heir"), "the same route": editing(r, "first", roster.MemberEdit{AddRoutes: pairSubnet}),
	} {
		for _, order := range [][]roster.Change{{closing, rival}, {rival, closing}} {
			after := inTurn(r, order...)
			routed := slices.ContainsFunc(after.Routers(), func(m *roster.Member) bool { return m.In("d") })
			if routed || len(after.ReleasedSince(r)) > 0 || len(after.Closed()) != 1 {
				t.Errorf("beside %s, the subnets are %+v", name, after.Subnets())
			}
		}
	}
	closed := apply(t, r, closing)
	if _, noted := r.Enter(closing); len(noted) != 1 {
		t.Errorf("the entry notes %v, where release 9ee9c0cb wants one note", noted)
	}
	if first, _ := closed.Member(key("first")); !slices.Equal(closed.Hosted(first), pairSubnet) {
		t.Error("its gateway cannot prove the LAN")
	}
	moved := apply(t, closed, editing(closed, "first", roster.MemberEdit{Leave: []string{"d"}, Join: []string{"e"}}))
	if first, _ := moved.Member(key("first")); len(moved.Hosted(first)) > 0 {
		t.Error("its gateway would prove another clinic's LAN")
	}
	again := roster.MemberEdit{AddRoutes: pairSubnet}
	if moved.CheckReopening(editing(moved, "first", again)) == nil || closed.CheckReopening(editing(closed, "first", again)) != nil {
		t.Error("its gateway may route those numbers at another clinic, or may not at its own")
	}
}

func TestAStolenStandbysPhonesAreListedUntilTheyHaveNewSettings(t *testing.T) {
	phone := roster.Member{Key: roster.PhoneKey(wire.TunnelKey{7}), Tunnel: wire.TunnelKey{7}, Name: "nurse", Networks: []string{"d"}, Via: key("first")}
	r := apply(t, pairedCoop(t, roster.PhoneFormat), roster.Change{Add: []roster.Member{phone}})
	moved := roster.Change{Edit: []roster.MemberEdit{{Key: phone.Key, Via: key("heir")}}}
	for i, c := range []roster.Change{removing("spare"), swapping("first", "heir"), moved} {
		r = inTurn(r, c)
		if listed := len(r.PhonesTrusting(key("spare"))) == 1; listed != (i < 2) {
			t.Errorf("after change %d it is listed: %t", i+1, listed)
		}
	}
}

func TestAHandoverWhoseSecondHalfIsOverruledLeavesTheSubnetWhereItWas(t *testing.T) {
	r := apply(t, roster.Empty(), roster.Change{
		Format: roster.SubnetFormat, Add: []roster.Member{member("old", "d"), member("heir", "d")},
		Edit: []roster.MemberEdit{{Key: key("old"), AddRoutes: pairSubnet}},
	})
	r = inTurn(r, editing(r, "heir", roster.MemberEdit{DropRoutes: pairSubnet}), handover(r, "old", "heir"))
	wantOnlySubnet(t, r, 1, "old", roster.Routed)
}

// The heir's home is another network, and other subnets have used up the room for aliases.
func TestAHandoverToAGatewayWithNoRoomForAnAliasClosesTheSubnet(t *testing.T) {
	r := apply(t, roster.Empty(), roster.Change{
		Format: roster.SubnetFormat, Networks: []roster.NetworkEdit{{Range: netip.MustParsePrefix("10.80.0.0/20")}},
		Add:  []roster.Member{member("old", "d"), member("heir", "e", "d"), member("filler", "f")},
		Edit: []roster.MemberEdit{{Key: key("old"), AddRoutes: pairSubnet}},
	})
	var others []netip.Prefix
	for i := range byte(16) {
		others = append(others, netip.PrefixFrom(netip.AddrFrom4([4]byte{172, 16, i}), 24))
	}
	r = inTurn(r, editing(r, "filler", roster.MemberEdit{AddRoutes: others}))
	r = inTurn(r, editing(r, "filler", roster.MemberEdit{DropRoutes: others}))
	r = inTurn(r, handover(r, "old", "heir"))
	wantOnlySubnet(t, r, 1, "heir", roster.Closed)
	if r = inTurn(r, editing(r, "heir", roster.MemberEdit{DropRoutes: pairSubnet})); len(r.Subnets())+len(r.Closed()) > 0 {
		t.Errorf("%+v cannot be released", r.Subnets())
	}
}
