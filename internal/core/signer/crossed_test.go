package signer_test

import (
	"errors"
	"net/netip"
	"testing"

	"qmesh/internal/core/roster"
)

// expectSecondRefused has two admins propose at once, and the first change decided. The second must be refused from then on.
func (w *world) expectSecondRefused(first, second roster.Change, want error) {
	w.Helper()
	desk := w.mesh.Clone()
	loser := w.propose(9, desk, second)
	winner := w.propose(1, w.mesh, first)
	w.sync(desk)
	refusal := func(id string) error { return w.begin(8, w.mesh).Misapplied(w.item(id)) }
	if (refusal(winner) == nil) == (refusal(loser) == nil) {
		w.Errorf("while both wait, the refusals are %v and %v", refusal(winner), refusal(loser))
	}
	w.approve(w.mesh, winner, 2, 3, 4, 5)
	if err := refusal(loser); w.listed(winner) || !errors.Is(err, want) {
		w.Errorf("after the first, the second's approver is told %v", err)
	}
}

func TestInFormat4OnlyOneOfTwoCrossedPanelsIsApproved(t *testing.T) {
	w := newWorldIn(t, 4, 9, 0)
	hubs := w.mesh.Roster().Authority().Vouchers
	w.expectSecondRefused(roster.Change{Panel: new(hubs[:1])}, roster.Change{Panel: new(hubs[1:])}, roster.ErrOverrules)
}

func TestInFormat3NoCrossedJoinAndRouteTakeAnotherClinicsAddresses(t *testing.T) {
	for first, want := range []error{roster.ErrTaken, nil} { // a route that lands first has its own addresses
		w, subnet := newWorldIn(t, 3, 9, 0), []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}
		holder, gateway := w.org.Key("clinic-1-gateway"), w.org.Key("clinic-2-gateway")
		edit := func(e roster.MemberEdit) roster.Change { return roster.Change{Edit: []roster.MemberEdit{e}} }
		w.land(edit(roster.MemberEdit{Key: holder, AddRoutes: subnet}), 1, 2, 3, 4, 5)
		w.land(edit(roster.MemberEdit{Key: holder, DropRoutes: subnet}), 1, 2, 3, 4, 5)
		pair := []roster.Change{edit(roster.MemberEdit{Key: gateway, Join: []string{"clinic-1"}}), edit(roster.MemberEdit{Key: gateway, AddRoutes: subnet})}
		w.expectSecondRefused(pair[first], pair[1-first], want)
	}
}
