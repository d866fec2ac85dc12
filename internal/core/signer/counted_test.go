package signer_test

import (
	"fmt"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestSignaturesThatAQuorumRejectedAreShownWhileTheyCount(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.quarantine(texted)
	id := w.propose(1, w.mesh, w.remove(texted))
	w.approve(w.mesh, id, 2, 3, 4)
	w.reject(id, 5, 6, 7, 8, 9)
	if notes := strings.Join(signer.Survey(w.mesh).Notes, "\n"); !strings.Contains(notes, "4 of 5 signatures still count against "+texted) {
		t.Errorf("the survey says %q", notes)
	}
	s := w.begin(9, w.mesh)
	item, err := s.Prepare(signer.Proposal{Change: w.remove(texted)})
	w.must(err)
	if prompt := strings.Join(s.Suspensions([]signer.Item{item}), "\n"); !strings.Contains(prompt, "WARNING: signing cuts off "+texted) || strings.Contains(prompt, "suspend") {
		t.Errorf("the prompt says %q", prompt)
	}
	if w.reject(id, 1, 2, 3, 4); len(signer.Survey(w.mesh).Notes) > 0 {
		t.Errorf("once they are taken back, the survey says %q", signer.Survey(w.mesh).Notes)
	}
}

func TestASignatureCountsTowardsASmallerQuorumOnlyIfItsOwnerAsks(t *testing.T) {
	w := newWorld(t, 9, 7)
	desk := w.mesh.Clone()
	lower := w.propose(9, w.mesh, roster.Change{Quorum: new(5)})
	w.approve(w.mesh, lower, 1, 2, 3, 6, 7)
	w.signAgainst(desk, 1, 2, 3, 4, 5)
	w.approve(w.mesh, lower, 8)
	w.sync(desk)
	if w.propose(1, w.mesh, w.add("unrelated")); w.quorum() != 5 || w.mesh.Barred(w.org.Key(texted)) {
		t.Fatalf("with a quorum of %d, an unrelated command completed the removal", w.quorum())
	}
	if w.signAgainst(w.mesh, 1); !w.mesh.Barred(w.org.Key(texted)) {
		t.Fatal("asking again did not complete it")
	}
}

func TestTheSwitchCompletesNoRemovalAtADeviceThatMissedItsWithdrawal(t *testing.T) {
	w := newWorldIn(t, 3, 10, 0)
	id := w.propose(1, w.mesh, w.remove(texted))
	w.approve(w.mesh, id, 2, 3, 4, 5)
	off := w.mesh.Clone()
	w.reject(id, 1, 2, 3, 4, 5)
	w.land(roster.Change{DropAdmins: []wire.Key{w.key(10).Public()}}, 4, 5, 6, 7, 8, 9)
	w.land(roster.Change{Format: 4}, 5, 6, 7, 8, 9)
	for i := range 33 {
		w.land(w.add(fmt.Sprint("d", i)), 5, 6, 7, 8, 9)
	}
	for range 4 {
		_, _ = off.Add(w.mesh.Answer(off.Want(), 1<<24))
	}
	if off.Head().Hash != w.mesh.Head().Hash || off.Barred(w.org.Key(texted)) {
		t.Fatalf("at entry %d, barred is %v", off.Head().Header.Position, off.Barred(w.org.Key(texted)))
	}
}

func TestATextOfBothFormatsTellsOfTheHigherQuorum(t *testing.T) {
	w := newWorldIn(t, 3, 9, 0)
	branch := w.mesh.Clone()
	w.raiseToSeven()
	id := w.propose(1, w.mesh, roster.Change{Format: 4})
	w.approve(w.mesh, id, 2, 3, 4, 5, 6)
	w.signAgainst(w.mesh, 1, 2, 3, 4)
	w.approve(w.mesh, id, 7)
	w.signAgainst(w.mesh, 5)
	_, _ = w.read(branch, w.text(w.mesh))
	if w.signAgainst(branch, 9); branch.Barred(w.org.Key(texted)) {
		t.Fatal("six of seven removed it")
	}
	w.signAgainst(w.mesh, 6, 7)
	if barred, err := w.read(branch, w.text(w.mesh)); !barred {
		t.Fatalf("seven did not: %v", err)
	}
}

func TestApprovingAllLeavesOutARemovalThatHasComeToLeaveTooFewVouchers(t *testing.T) {
	w := newWorld(t, 9, 0)
	desk, vouchers := w.mesh.Clone(), w.mesh.Roster().Authority().Vouchers
	w.land(roster.Change{DropVouchers: vouchers[3:]}, 1, 2, 3, 4, 5)
	w.sync(desk)
	w.propose(1, w.mesh, roster.Change{Remove: vouchers[:1]})
	w.propose(9, desk, roster.Change{Remove: vouchers[1:2]})
	w.sync(desk)
	if w.routine(2, 3, 4, 5, 6, 7, 8, 1, 9); w.mesh.Barred(vouchers[0]) == w.mesh.Barred(vouchers[1]) {
		t.Fatalf("want one voucher of the two removed\n%s", w)
	}
}

func TestAClosingDoesNotJoinOneThatClosesLess(t *testing.T) {
	w := newWorld(t, 10, 0)
	w.land(w.retiring(10), 1, 2, 3, 4, 5, 6)
	w.propose(8, w.mesh, roster.Change{Close: true})
	w.land(w.retiring(9), 1, 2, 3, 4, 5)
	if w.land(roster.Change{Close: true}, 1, 2, 3, 4, 5); signer.FormerPower(w.mesh) != "" {
		t.Fatal(signer.FormerPower(w.mesh))
	}
}

func TestARejectedSuspensionOutlastsAChangeOfAdmins(t *testing.T) {
	for name, change := range map[string]func(*world) roster.Change{
		"a higher quorum":       func(*world) roster.Change { return roster.Change{Quorum: new(6)} },
		"another admin retires": func(w *world) roster.Change { return w.retiring(9) },
	} {
		for _, rejecters := range [][]int{{2, 3, 4, 5, 6}, {3, 4, 5, 6}} {
			w := newWorld(t, 9, 0)
			w.quarantine(texted)
			w.reject(w.propose(1, w.mesh, w.remove(texted)), rejecters...)
			id := w.propose(2, w.mesh, change(w))
			for turn := 0; turn < 21 && w.mesh.Head().AdminsEntry().Position == 0; turn++ {
				_ = w.tryApprove(3+turn%7, w.mesh, id)
			}
			if w.mesh.Head().AdminsEntry().Position == 0 {
				t.Fatalf("%s did not land\n%s", name, w)
			}
			if suspended := len(w.mesh.Suspended()) > 0; suspended != (len(rejecters) < 5) {
				t.Errorf("after %d rejections and %s, suspended: %v", len(rejecters), name, suspended)
			}
		}
	}
}

func TestRejectingARemovalTakesBackWhatADismissalLeftOfIt(t *testing.T) {
	w := newWorld(t, 5, 0)
	phone := w.add("phone")
	w.approve(w.mesh, w.propose(1, w.mesh, phone), 2, 3)
	both := w.remove(texted)
	both.Remove = append(both.Remove, phone.Add[0].Key)
	id := w.propose(1, w.mesh, both)
	whole := w.item(id)
	s := w.begin(1, w.mesh)
	alarm, _ := s.FalseAlarm(phone.Add[0].Key)
	s.Reject(alarm)
	w.must(w.finish(s, w.mesh, signer.Options{}))
	s = w.begin(1, w.mesh)
	s.Reject(whole)
	w.must(w.finish(s, w.mesh, signer.Options{}))
	if left := w.mesh.Removals(); len(left) > 0 {
		t.Fatalf("still signed: %+v", left)
	}
}

func TestAConvictSuspendsNobody(t *testing.T) {
	w := newWorld(t, 5, 0)
	w.quarantine(texted)
	desk := w.mesh.Clone()
	w.propose(1, w.mesh, w.remove(texted))
	w.records[1] = nil
	w.propose(1, desk, w.add("rival"))
	if w.sync(desk); !w.mesh.Frozen() || len(w.mesh.Suspended()) > 0 {
		t.Fatalf("frozen: %v, and suspended: %v", w.mesh.Frozen(), w.mesh.Suspended())
	}
}

func TestARejectedSuspensionOutlastsItsRejecters(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.quarantine(texted)
	dark := w.mesh.Clone()
	w.reject(w.propose(1, w.mesh, w.remove(texted)), 2, 3, 4, 5, 6)
	w.land(w.retiring(6), 2, 3, 4, 5, 6)
	if w.sync(dark); len(w.mesh.Suspended())+len(dark.Suspended()) > 0 {
		t.Fatal("the device is suspended again")
	}
	if w.signAgainst(w.mesh, 7); len(w.mesh.Suspended()) == 0 {
		t.Error("another admin cannot suspend it")
	}
}

func TestARejectionOutlastsItsAdminsWhileQuarantineIsOff(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.reject(w.propose(9, w.mesh, w.remove(texted)), 2, 3, 4, 5, 6)
	w.land(w.retiring(6), 2, 3, 4, 5, 6)
	if w.quarantine(texted); len(w.mesh.Suspended()) > 0 {
		t.Error("the device is suspended")
	}
}

func TestARetirementThatMissedARejectionIsProposedAfresh(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.vouches = true
	w.quarantine(texted)
	alarm := w.propose(1, w.mesh, w.remove(texted))
	early := w.propose(2, w.mesh, w.retiring(6))
	w.reject(alarm, 2, 3, 4, 5, 6)
	if w.begin(3, w.mesh).Misapplied(w.item(early)) == nil {
		t.Error("it may be approved")
	}
	w.reject(early, 2)
	if w.land(w.retiring(6), 2, 3, 4, 5, 6); len(w.mesh.Suspended()) > 0 {
		t.Error("the device is suspended again")
	}
}
