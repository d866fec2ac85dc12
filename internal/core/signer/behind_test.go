package signer_test

import (
	"strings"
	"testing"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// An earlier release's orders name no quorum, so they would count towards the clinic's smaller one.
func TestSigningAtASiteThatIsBehindBarsOnlyWhatWasAskedFor(t *testing.T) {
	const thief = "clinic-1-device-2"
	w := newWorldIn(t, 3, 9, 0)
	clinic, five := w.mesh.Clone(), []int{1, 2, 3, 4, 5}
	w.land(roster.Change{Quorum: new(6)}, five...)
	for _, admin := range five {
		w.begin(admin, w.mesh)
		r := w.records[admin]
		r.Authority, r.Orders = nil, []chain.Order{w.org.Order(w.remove(laptop).Remove, w.key(admin)), w.org.Order(w.remove(thief).Remove, w.key(admin))}
		_, _ = w.tryPropose(admin, clinic, signer.Proposal{Change: w.remove(thief)})
		_ = w.tryApprove(admin, clinic, "")
	}
	if other, _ := clinic.Removal(w.org.Key(laptop)); !clinic.Barred(w.org.Key(thief)) || len(other.Signers) > 0 {
		t.Errorf("the thief is barred: %t, and the clinic has %d signatures against the laptop", clinic.Barred(w.org.Key(thief)), len(other.Signers))
	}
}

func TestARemovalThatIsPassedOverIsNamedByItsID(t *testing.T) {
	w := withApprovals(t, 9, 0)
	removal := w.propose(1, w.mesh, w.remove(laptop))
	edit := w.propose(5, w.mesh, w.tag("clinic-2-device-1", "y"))
	w.approve(w.mesh, edit, 6, 7, 8, 9, 6)
	if notes := strings.Join(w.item(edit).Notes, "\n"); !strings.Contains(notes, "It waits behind change "+removal) {
		t.Errorf("%s is passed over, and the advice is: %s", removal, notes)
	}
}
