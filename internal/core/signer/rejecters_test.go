package signer_test

import (
	"slices"
	"strings"
	"testing"

	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// rekey replaces an admin, and seats the successor, with no other approval.
func (w *world) rekey(old int, name string, by ...int) {
	w.Helper()
	w.land(w.succeed(old, name), by...)
	w.agents(slices.DeleteFunc(by, func(admin int) bool { return admin == old })...)
	if !w.mesh.Roster().Authority().IsAdmin(w.org.Key(name)) {
		w.Fatalf("%s is not seated\n%s", name, w)
	}
}

func TestWhatAQuorumRejectedStaysOutOnceAllItsRejectersAreReplaced(t *testing.T) {
	for name, change := range map[string]func(*world) roster.Change{
		"an enrolment": func(w *world) roster.Change { return w.add("unwanted") },
		"a removal":    func(w *world) roster.Change { return w.remove(laptop) },
	} {
		t.Run(name, func(t *testing.T) {
			w := withApprovals(t, 3, 0)
			id := w.propose(1, w.mesh, change(w))
			w.reject(id, 2, 3)
			w.rekey(3, "admin4", 2, 3, 1)
			w.rekey(2, "admin5", 2, 4, 1)
			if w.listed(id) {
				t.Error("it waits again")
			}
			w.routine(4, 1, 5)
			w.expect(laptop, "-unwanted")
		})
	}
}

func TestARemovalThatEarlierAdminsRejectedWaitsOnceItsSignerAsksAgain(t *testing.T) {
	w := withApprovals(t, 3, 0)
	id := w.propose(1, w.mesh, w.remove(laptop))
	w.reject(id, 2, 3)
	w.rekey(3, "admin4", 2, 3, 1)
	if w.propose(1, w.mesh, w.remove(laptop)); !w.listed(id) {
		t.Errorf("a real theft is hidden\n%s", w)
	}
}

func TestAQuorumLandsWhatRetiredAdminsOnlyMayHaveRejected(t *testing.T) {
	for _, sparing := range []int{0, 4} {
		w := withApprovals(t, 3, 0)
		id := w.propose(1, w.mesh, w.add("wanted"))
		w.reject(id, 2)
		w.rekey(3, "admin4", 2, 3, 1)
		if !slices.ContainsFunc(signer.Survey(w.mesh).Notes, func(note string) bool { return strings.Contains(note, id) }) {
			t.Error("it has gone with no notice")
		}
		w.sparing = sparing
		w.decide(4, id, true)
		w.agents(1, 4)
		w.expect("wanted")
	}
}

func TestKnownIssueARejectedSuspensionReturnsWhenARejectersSavedRetirementIsSealed(t *testing.T) {
	w := withApprovals(t, 5, 0)
	w.quarantine(texted)
	w.stalled = true
	w.approve(w.mesh, w.propose(2, w.mesh, w.retiring(4)), 3, 5)
	id, _ := w.tryPropose(1, w.mesh, signer.Proposal{Change: w.remove(texted)})
	if w.reject(id, 2, 3, 4); len(w.mesh.Suspended()) > 0 {
		t.Fatal("a quorum has not released the device")
	}
	w.stalled = false
	if w.seal(); len(w.mesh.Suspended()) == 0 {
		t.Error("the device stays released: take this out of the known issues")
	}
}
