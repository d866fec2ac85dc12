package signer_test

import (
	"errors"
	"net/netip"
	"strings"
	"testing"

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
