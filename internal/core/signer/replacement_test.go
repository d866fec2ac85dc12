package signer_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestAReplacementGivesBackNoTagOrNetworkUnasked(t *testing.T) {
	for name, edit := range map[string]roster.MemberEdit{"clinician": {Untag: []string{"clinician"}}, "clinic-1": {Leave: []string{"clinic-1"}, Join: []string{"clinic-2"}}} {
		w := newWorld(t, 9, 0)
		w.land(w.tag(laptop, "clinician"), 1, 2, 3, 4, 5)
		c := w.replace(laptop, "new")
		edit.Key, c.Add[0].Tags = c.Replaces, []string{"clinician"}
		w.propose(1, w.mesh, roster.Change{Edit: []roster.MemberEdit{edit}})
		id := w.propose(2, w.mesh, c)
		w.routine(3, 4, 5, 6, 7)
		if w.expect("-new"); !w.listed(id) {
			t.Fatalf("it does not wait\n%s", w)
		}
		if e, _ := w.leftOut(3, id); !strings.Contains(e.Why, "takes "+name+" from") {
			t.Errorf("approving all leaves it out: %q", e.Why)
		}
	}
}

func TestAReplacementLeavesNoSubnetToNobody(t *testing.T) {
	const subnet = "192.168.1.0/24"
	for stopgap, want := range map[string]error{"192.168.1.50/32": roster.ErrTaken, subnet: nil, "192.168.0.0/16": nil, "192.168.2.0/24": nil} {
		w := newWorld(t, 9, 0)
		route := func(device, subnet string) {
			w.land(roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key(device), AddRoutes: []netip.Prefix{netip.MustParsePrefix(subnet)}}}}, 1, 2, 3, 4, 5)
		}
		route(laptop, subnet)
		w.land(w.remove(laptop), 1, 2, 3, 4, 5)
		route("clinic-1-device-2", stopgap)
		c := w.replace(laptop, "new")
		c.Remove = nil
		_, err := w.begin(1, w.mesh).Prepare(signer.Proposal{Change: c})
		shown, _ := signer.Preview(w.mesh.Roster(), c)
		if warned := strings.Contains(strings.Join(shown, "\n"), "none of it"); !errors.Is(err, want) || warned != (want != nil) {
			t.Errorf("beside %s the proposer gets %v, and an approver %q", stopgap, err, shown)
		}
	}
}

func TestAReplacementThatWasSavedOutOfSightKeepsItsGrant(t *testing.T) {
	for name, rejecters := range map[string][]int{"its other signers": {1, 2, 3, 4}, "a quorum": {1, 2, 3, 4, 6}} {
		for _, retires := range []bool{false, true} {
			t.Run(fmt.Sprint(name, retires), func(t *testing.T) {
				w := newWorld(t, 9, 0)
				w.vouches = true
				id := w.propose(1, w.mesh, w.replace(laptop, "new"))
				w.approve(w.mesh, id, 2, 3, 4)
				site := w.mesh.Clone()
				w.approve(site, id, 5)
				w.reject(id, rejecters...)
				w.land(w.add("later"), 6, 1, 2, 3, 4)
				if retires {
					w.land(roster.Change{DropAdmins: []wire.Key{w.key(9).Public()}}, 1, 2, 3, 4, 6)
					w.land(w.add("last"), 1, 2, 3, 4, 6)
				}
				pull(site, w.mesh)
				w.sync(site)
				for _, item := range signer.Survey(w.mesh).Waiting {
					if len(item.Change().Add) > 0 {
						w.approve(w.mesh, item.ID, 5, 6, 7, 8, 1)
					}
				}
				w.routine(5, 6, 7, 8, 1)
				w.expect("new", "-"+laptop)
				if left := signer.Survey(w.mesh).Waiting; len(left) > 0 {
					t.Errorf("it has landed, and is still owed: %+v", left)
				}
			})
		}
	}
}

func TestAReplacementLosesNoSubnetToAnotherClinic(t *testing.T) {
	w := newWorld(t, 9, 0)
	route := func(device string) roster.Change {
		return roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key(device), Join: []string{"gateways"}, AddRoutes: []netip.Prefix{lan}}}}
	}
	r := w.mesh.Roster()
	for _, c := range []roster.Change{route(laptop), w.remove(laptop), route("clinic-2-device-1")} {
		r, _ = r.Apply(c)
	}
	if shown, _ := signer.Preview(r, w.replace(laptop, "new")); !strings.Contains(strings.Join(shown, "\n"), "at another site") {
		t.Errorf("an approver sees %q", shown)
	}
}

func TestAGrantReachesAnotherPersonsDeviceOnlyKnowingly(t *testing.T) {
	w := newWorld(t, 9, 0)
	c := w.replace(laptop, "new")
	c.Add[0].Owner = "0413"
	w.propose(1, w.mesh, c)
	id := w.propose(2, w.mesh, roster.Change{Edit: []roster.MemberEdit{{Key: c.Replaces, Join: []string{"clinic-2"}}}})
	if e, _ := w.leftOut(3, id); !strings.Contains(e.Why, "passes that to new") {
		t.Errorf("approving all leaves it out: %q", e.Why)
	}
	after, _ := w.mesh.Roster().Apply(c)
	if shown, _ := signer.Preview(after, w.item(id).Change()); !strings.Contains(strings.Join(shown, "\n"), "new gains free access") {
		t.Errorf("an approver sees %q", shown)
	}
}

func TestAWaitingRestrictionOutlastsItsDevicesReplacement(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.land(w.tag(laptop, "finance"), 1, 2, 3, 4, 5)
	site := w.mesh.Clone()
	id := w.propose(6, site, roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key(laptop), Untag: []string{"finance"}}}})
	w.land(w.replace(laptop, "new"), 1, 2, 3, 4, 5)
	w.sync(site)
	if !w.listed(id) {
		t.Errorf("it no longer waits\n%s", w)
	}
}

func TestNoAdminApprovesWhatTheLogWouldMisapply(t *testing.T) {
	for _, format := range []uint64{4, roster.MergeFormat} {
		w := newWorldIn(t, format, 9, 0)
		w.land(w.tag(laptop, "x"), 1, 2, 3, 4, 5)
		w.propose(1, w.mesh, roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key(laptop), Untag: slices.Repeat([]string{"x"}, 17000)}}})
		id := w.propose(2, w.mesh, roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key("clinic-2-device-1"), Expires: 1 << 32}}})
		e, _ := w.leftOut(3, id)
		if err := w.begin(3, w.mesh).Misapplied(w.item(id)); (err != nil) != (format == 4) || (e.Why != "") != (format == 4) {
			t.Errorf("in format %d an approver gets %v, and %q", format, err, e.Why)
		}
	}
}

func TestNoChangeBesideALeaversRemovalGivesThatPersonADevice(t *testing.T) {
	for _, saved := range []bool{false, true} {
		w := newWorld(t, 9, 0)
		owning := func(device, owner string) roster.Change {
			return roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key(device), Owner: &owner}}}
		}
		w.land(owning(laptop, "ann; b"), 1, 2, 3, 4, 5)
		leaves, another, handedOn := w.remove(laptop), w.add("another"), w.replace(laptop, "bobs")
		leaves.Reason, another.Add[0].Owner, handedOn.Add[0].Owner = removal.LeaverReason("Ann; B", "retired"), "ann; b", "bob"
		refused := map[string]bool{}
		var sites []*chain.Ledger
		for i, c := range []roster.Change{handedOn, w.replace(laptop, "new"), another, owning("clinic-2-device-1", "ann; b")} {
			sites = append(sites, w.mesh.Clone())
			refused[w.propose(6+i, sites[i], c)] = i > 0
		}
		id := w.propose(1, w.mesh, leaves)
		if saved {
			w.approve(w.mesh, id, 2, 3, 4, 5)
		}
		for _, site := range sites {
			w.sync(site)
		}
		for id, want := range refused {
			if err := w.begin(3, w.mesh).Misapplied(w.item(id)); (err != nil) != want {
				t.Errorf("saved %v: an approver of %q gets %v", saved, w.item(id).Summary, err)
			}
		}
	}
}

func TestASuccessorThatIsGivenANetworkLeavesNoNetwork(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.land(roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key(laptop), Join: []string{"clinic-2"}}}}, 1, 2, 3, 4, 5)
	for i, network := range []string{"clinic-1", "clinic-2"} {
		w.propose(1+i, w.mesh, roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key(laptop), Leave: []string{network}}}})
	}
	w.routine(3, 4, 5, 6, 1, 2)
	c := w.replace(laptop, "new")
	c.Add[0].Networks = []string{"hq"}
	w.land(c, 1, 2, 3, 4, 5)
	if m, _ := w.mesh.Roster().ByName("new"); !slices.Equal(m.Networks, []string{"hq"}) {
		t.Errorf("the successor is in %v", m.Networks)
	}
}

func TestAVouchersRetirementIsRefusedOnceItsSuccessorHasTheSeat(t *testing.T) {
	for _, apart := range []bool{false, true} {
		w := newWorld(t, 9, 0)
		site, c := w.mesh, w.replace("clinic-1-gateway", "new")
		if apart {
			site = site.Clone()
		}
		c.AddVouchers = append(c.AddVouchers, c.Add[0].Key)
		replacement := w.propose(1, w.mesh, c)
		id := w.propose(6, site, roster.Change{DropVouchers: c.Remove})
		w.approve(w.mesh, replacement, 2, 3, 4, 5)
		w.sync(site)
		if err := w.begin(1, w.mesh).Misapplied(w.item(id)); err == nil || !strings.Contains(err.Error(), "new has taken the seat") {
			t.Errorf("apart is %v, and its approver is told %v", apart, err)
		}
		if w.reject(id, 6); w.listed(id) {
			t.Errorf("apart is %v, and it outlasts its rejection", apart)
		}
	}
}
