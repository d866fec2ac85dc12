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
	w := newWorld(t, 1, 0)
	w.land(w.edit("clinic-1-gateway", roster.MemberEdit{AddRoutes: sharedNumbers}), 1)
	w.land(w.edit("clinic-1-gateway", roster.MemberEdit{DropRoutes: sharedNumbers}), 1)
	return w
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
