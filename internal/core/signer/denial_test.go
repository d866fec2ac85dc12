package signer_test

import (
	"slices"
	"testing"

	"qmesh/internal/core/signer"
)

func (w *world) approveTogether(ids []string, admins ...int) {
	for _, admin := range admins {
		s := w.begin(admin, w.mesh)
		for _, item := range s.Survey().Waiting {
			if slices.Contains(ids, item.ID) {
				w.must(s.Approve(item))
			}
		}
		_ = w.finish(s, w.mesh, signer.Options{})
	}
}

// admin1 proposes a removal and two additions, and leaves. admin3 turns the removal down, approves the rest, and leaves too.
func TestARejecterGivesItsDenialBeforeItLeaves(t *testing.T) {
	for _, rejectsFirst := range []bool{true, false} {
		for _, anotherProposal := range []bool{false, true} {
			w := newWorld(t, 5, 0)
			removal := w.propose(1, w.mesh, w.remove("clinic-1-device-1"))
			both := []string{w.propose(1, w.mesh, w.add("first")), w.propose(1, w.mesh, w.add("second"))}
			if !rejectsFirst {
				w.approveTogether(both, 3)
			}
			if w.reject(removal, 3); rejectsFirst {
				w.approveTogether(both, 3)
			}
			if anotherProposal {
				w.propose(2, w.mesh, w.add("other"))
			}
			w.approveTogether(both, 2, 4)
			if !w.has("first") || !w.has("second") {
				t.Errorf("rejects first: %v, another proposal: %v\n%s", rejectsFirst, anotherProposal, w)
			}
		}
	}
}
