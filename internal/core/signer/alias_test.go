package signer_test

import (
	"errors"
	"net/netip"
	"strings"
	"testing"

	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

var sharedNumbers = []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}

func (w *world) edit(device string, e roster.MemberEdit) roster.Change {
	e.Key = w.org.Key(device)
	return roster.Change{Edit: []roster.MemberEdit{e}}
}

// withdrawnSubnet leaves the first clinic with unique addresses that lead nowhere.
func withdrawnSubnet(t *testing.T) *world {
	w := newWorldIn(t, 3, 1, 0)
	w.land(w.edit("clinic-1-gateway", roster.MemberEdit{AddRoutes: sharedNumbers}), 1)
	w.land(w.edit("clinic-1-gateway", roster.MemberEdit{DropRoutes: sharedNumbers}), 1)
	return w
}

func TestNoRouteIsProposedThatTakesAnotherClinicsUniqueAddresses(t *testing.T) {
	const gateway = "clinic-2-gateway"
	w, other := withdrawnSubnet(t), []string{"clinic-1"}
	w.land(w.edit(gateway, roster.MemberEdit{Join: other}), 1)
	route := w.edit(gateway, roster.MemberEdit{AddRoutes: sharedNumbers})
	if _, err := w.begin(1, w.mesh).Prepare(signer.Proposal{Change: route}); !errors.Is(err, roster.ErrTaken) {
		t.Errorf("the proposer gets %v", err)
	}
	if shown, _ := signer.Preview(w.mesh.Roster(), route); !strings.Contains(strings.Join(shown, "\n"), "WARNING: taken") {
		t.Errorf("an approver sees %q", shown)
	}
	if _, err := w.begin(1, w.mesh).Prepare(signer.Proposal{Change: w.edit("clinic-1-device-1", roster.MemberEdit{AddRoutes: sharedNumbers})}); err != nil {
		t.Errorf("a device of the clinic itself gets %v", err)
	}
	for _, advised := range []roster.MemberEdit{{Leave: other}, {AddRoutes: sharedNumbers}, {Join: other}} {
		w.land(w.edit(gateway, advised), 1)
	}
	m, _ := w.mesh.Roster().ByName(gateway)
	if alias, _ := w.mesh.Roster().Alias(m, sharedNumbers[0]); alias.Network != "clinic-2" {
		t.Errorf("it ends with %v", alias)
	}
}

func TestAMoveDoesNotGiveAGatewayItsSecondNetworksUniqueAddresses(t *testing.T) {
	const gateway = "clinic-2-gateway"
	for joined, want := range map[string]error{"clinic-1": roster.ErrTaken, "clinic-4": nil} {
		w := withdrawnSubnet(t)
		w.land(w.edit(gateway, roster.MemberEdit{AddRoutes: sharedNumbers}), 1)
		w.land(w.edit(gateway, roster.MemberEdit{Join: []string{joined}}), 1)
		move := w.edit(gateway, roster.MemberEdit{Leave: []string{"clinic-2"}, Join: []string{"clinic-3"}})
		if _, err := w.begin(1, w.mesh).Prepare(signer.Proposal{Change: move}); !errors.Is(err, want) {
			t.Errorf("in %s too, it gets %v", joined, err)
		}
	}
}

func TestAGatewayThatLeavesItsHomeTakesNoOtherNetworksUniqueAddresses(t *testing.T) {
	const gateway = "clinic-2-gateway"
	w := withdrawnSubnet(t)
	for _, e := range []roster.MemberEdit{{AddRoutes: sharedNumbers}, {Join: []string{"clinic-1"}}, {Join: []string{"clinic-3"}}} {
		w.land(w.edit(gateway, e), 1)
	}
	leave := w.edit(gateway, roster.MemberEdit{Leave: []string{"clinic-2"}})
	if _, err := w.begin(1, w.mesh).Prepare(signer.Proposal{Change: leave}); !errors.Is(err, roster.ErrTaken) || !strings.Contains(err.Error(), "join clinic-1 in one change") {
		t.Errorf("it gets %v", err)
	}
}

func TestARemovedGatewayLeavesOnlyTheUniqueAddressesThatItHad(t *testing.T) {
	const removed, gateway = "clinic-3-device-1", "clinic-2-gateway"
	w, join := withdrawnSubnet(t), roster.MemberEdit{Join: []string{"clinic-1"}}
	w.land(w.edit(removed, roster.MemberEdit{AddRoutes: sharedNumbers}), 1)
	w.land(w.edit(removed, join), 1)
	w.land(w.remove(removed), 1)
	w.land(w.edit(gateway, join), 1)
	route := w.edit(gateway, roster.MemberEdit{AddRoutes: sharedNumbers})
	if _, err := w.begin(1, w.mesh).Prepare(signer.Proposal{Change: route}); !errors.Is(err, roster.ErrTaken) {
		t.Errorf("it gets %v", err)
	}
}

func TestASpareInTwoNetworksTakesOverARemovedGatewaysSubnetUntilItIsReleased(t *testing.T) {
	const gateway, spare = "clinic-1-device-1", "clinic-2-device-1"
	for released, want := range map[bool]error{false: nil, true: roster.ErrTaken} {
		w := newWorldIn(t, 3, 1, 0)
		w.land(w.edit(spare, roster.MemberEdit{Join: []string{"clinic-1"}}), 1)
		w.land(w.edit(gateway, roster.MemberEdit{AddRoutes: sharedNumbers}), 1)
		if w.land(w.remove(gateway), 1); released {
			w.land(w.edit(gateway, roster.MemberEdit{DropRoutes: sharedNumbers}), 1)
		}
		route := w.edit(spare, roster.MemberEdit{AddRoutes: sharedNumbers})
		if _, err := w.begin(1, w.mesh).Prepare(signer.Proposal{Change: route}); !errors.Is(err, want) {
			t.Errorf("released %v: %v", released, err)
		}
	}
}
