package signer_test

import (
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// approversOf returns the admins whom the log names as approving the change that added a device.
func (w *world) approversOf(device string) (names []string) {
	for position := range w.mesh.Head().Header.Position {
		record, _ := w.mesh.Record(position + 1)
		body, err := record.Entry.Open()
		w.must(err)
		for _, t := range record.Tallies {
			adds := func(c roster.Change) bool { return c.ID() == t.Change && len(c.Add) > 0 && c.Add[0].Name == device }
			for i := 0; i < len(t.Approvals) && slices.ContainsFunc(body.Changes, adds); i++ {
				names = append(names, signer.AdminName(w.mesh.Roster().Authority(), t.Approvals[i].Admin))
			}
		}
	}
	return slices.Sorted(slices.Values(names))
}

// Three admins reject one of two crossed proposals, and two others the other. Only four approve both.
func TestTwoMinoritiesStopNothing(t *testing.T) {
	w := withApprovals(t, 9, 0)
	ids := w.split([]int{1}, []int{2})
	against := map[int]string{5: ids[0], 6: ids[1], 7: ids[0], 8: ids[1], 9: ids[0]}
	for admin := 3; admin <= 9; admin++ {
		if id := against[admin]; id != "" {
			w.decide(admin, id, false)
		}
		_ = w.tryApprove(admin, w.mesh, "")
	}
	w.approve(w.mesh, "", 1, 2)
	w.expect("d0", "d1")
}

func TestRejectersVoteForWhatAQuorumApprovedAndAreNotItsApprovers(t *testing.T) {
	w := withApprovals(t, 9, 0)
	loser := w.split([]int{1, 2, 3, 4, 5}, []int{6, 7, 8, 9})[1]
	w.expectSigned(loser, 4)
	w.reject(loser, 2, 3)
	w.agents(1, 2, 3, 4, 5, 6, 7, 8, 9)
	w.expect("d0", "-d1")
	w.approve(w.mesh, loser, 1, 2) // as pending advises even those who rejected it
	w.agents(3, 4, 5)
	w.expect("d1")
	if got := w.approversOf("d1"); !slices.Equal(got, []string{"admin1", "admin6", "admin7", "admin8", "admin9"}) {
		t.Errorf("the log says that %v approved it", got)
	}
}

// Admin1 has voted for the change ahead, and the four who are away may have saved it.
func TestEachPrintedWayPastAnUndecidedChangeWorks(t *testing.T) {
	for name, way := range map[string]func(w *world, dull, urgent string){
		"approve it": func(w *world, dull, urgent string) {
			w.approve(w.mesh, dull, 2, 3, 4, 5)
			w.approve(w.mesh, urgent, 1, 2, 3, 4)
			w.expect("dull")
		},
		"its backer drops": func(w *world, dull, urgent string) {
			w.vouches = true
			w.reject(dull, 1)
			w.approve(w.mesh, urgent, 2, 3, 4, 5)
		},
		"five others drop": func(w *world, dull, urgent string) {
			w.reject(dull, 2, 3, 4, 5, 6)
			w.approve(w.mesh, urgent, 1, 2, 3, 4)
		},
		"leave it for later": func(w *world, dull, urgent string) { w.approve(w.mesh, urgent, 6); w.expectSigned(dull, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			w := withApprovals(t, 9, 0)
			dull, urgent := w.propose(1, w.mesh, w.add("dull")), w.propose(1, w.mesh, w.add("urgent"))
			w.approve(w.mesh, urgent, slices.Repeat([]int{2, 3, 4, 5, 1}, 3)...)
			w.expect("-urgent")
			w.expectSigned(urgent, 5)
			item := w.item(urgent)
			if len(item.WaitsFor) != 1 || item.WaitsFor[0].Lacks != 4 || item.Next != "qmesh approve "+dull || item.Or != "qmesh reject "+dull {
				t.Fatalf("the advice is %+v", item)
			}
			if len(w.mesh.Nodes()) > 3 {
				t.Errorf("asking again and again piles up terms\n%s", w)
			}
			way(w, dull, urgent)
			w.expect("urgent")
		})
	}
}

func TestNoQuorumGoesAheadOfAChangeThatIsSavedOutOfSight(t *testing.T) {
	w := withApprovals(t, 9, 0)
	first := w.propose(1, w.mesh, w.add("first"))
	dark := w.mesh.Clone()
	w.approve(dark, first, 6, 7, 8, 9)
	w.approve(w.mesh, w.propose(1, w.mesh, w.add("second")), slices.Repeat([]int{2, 3, 4, 5, 1}, 3)...)
	w.agents(1, 2, 3, 4, 5)
	w.expect("-second")
	w.sync(dark)
	w.expect("first", "second")
}

func TestAnApprovedEditWaitsForTheAdditionOfItsDevice(t *testing.T) {
	w := withApprovals(t, 9, 0)
	add := w.add("locum")
	addition := w.propose(1, w.mesh, add)
	edit := w.propose(1, w.mesh, roster.Change{Edit: []roster.MemberEdit{{Key: add.Add[0].Key, Tag: []string{"guest"}}}})
	w.approve(w.mesh, edit, 2, 3, 4, 5, 6)
	w.agents(2, 3, 4, 5, 6)
	if item := w.item(edit); item.WaitsFor[0].Denials > 0 {
		t.Errorf("the advice is to go ahead: %v", item.Notes)
	}
	if w.approve(w.mesh, addition, 2, 3, 4, 5); !w.tagged("locum", "guest") {
		t.Errorf("the edit is lost\n%s", w)
	}
}

func TestApprovalsFromBeforeTheSwitchStillCount(t *testing.T) {
	w := inFormat(t, 3)
	dark := w.mesh.Clone()
	id := w.propose(6, dark, w.add("waiting"))
	w.approve(dark, id, 7, 8, 9)
	w.land(roster.Change{Format: chain.ApprovalFormat}, 1, 2, 3, 4, 5)
	w.sync(dark)
	w.agents(6, 7, 8, 9)
	w.expectSigned(id, 4)
	w.approve(w.mesh, id, 1)
	w.agents(2, 3, 4, 5)
	w.expect("waiting")
}

func TestALowerQuorumAsksEachApproverAgain(t *testing.T) {
	w := withApprovals(t, 9, 6)
	dark := w.mesh.Clone()
	id := w.propose(9, dark, w.add("waiting"))
	w.stalled = true
	w.approve(w.mesh, w.propose(1, w.mesh, roster.Change{Quorum: new(5)}), 2, 3, 4, 5, 6)
	w.sync(dark)
	for admin := 5; admin <= 8; admin++ {
		w.decide(admin, id, true)
	}
	w.stalled = false
	w.seal()
	w.agents(5, 6, 7, 8, 9)
	w.expect("-waiting")
	w.expectSigned(id, 0)
	w.approve(w.mesh, id, 5, 6, 7, 8)
	w.agents(5, 6, 7, 8, 9)
	w.expect("-waiting")
	w.expectSigned(id, 4)
	w.approve(w.mesh, id, 9)
	w.agents(5, 6, 7, 8, 9)
	w.expect("waiting")
}

func TestNoOtherCommandDecidesARefusedGrantOnceTheQuorumFalls(t *testing.T) {
	w := withApprovals(t, 5, 4)
	id := w.propose(1, w.mesh, w.add("refused"))
	w.approve(w.mesh, id, 2, 3)
	w.reject(id, 4, 5)
	w.vouches = true
	w.land(roster.Change{Quorum: new(3)}, 4, 5, 2, 3)
	w.land(w.add("other"), 1, 2, 3)
	w.agents(1, 2, 3)
	if w.expect("other", "-refused"); w.item(id).Decided {
		t.Errorf("three approvals of four have decided it\n%s", w)
	}
}

func TestApprovingAllLeavesOutWhatOnlyAKeyThatIsBeingRetiredBacks(t *testing.T) {
	w := withApprovals(t, 5, 0)
	thiefs, seconded := w.propose(3, w.mesh, w.add("thiefs")), w.propose(3, w.mesh, w.add("seconded"))
	w.approve(w.mesh, seconded, 4)
	removal := w.propose(3, w.mesh, w.remove("clinic-1-device-1"))
	retirement := w.propose(1, w.mesh, roster.Change{DropAdmins: []wire.Key{w.key(3).Public()}})
	leftOut := func() []string {
		_, exceptions := w.begin(2, w.mesh).Routine()
		return lists.Map(exceptions, func(e signer.Exception) string { return e.ID })
	}
	if got := leftOut(); !slices.Equal(got, []string{thiefs}) { // the retirement could be a thief's, to hold the removal up
		t.Errorf("on one admin's word it leaves out %v, want %s", got, thiefs)
	}
	w.approve(w.mesh, retirement, 5)
	if got := leftOut(); !slices.Equal(got, []string{thiefs, removal}) {
		t.Errorf("it leaves out %v, want %s and %s", got, thiefs, removal)
	}
	if w.reject(retirement, 2); len(leftOut()) > 0 {
		t.Errorf("after the owner has rejected the retirement, it leaves out %v", leftOut())
	}
}

// Admin6 approved long ago, and is away. Admin1 has voted for the change ahead, so only four of those present can deny it.
func TestTheAdviceNamesTheDeniersWhoAreMissing(t *testing.T) {
	w := withApprovals(t, 9, 0)
	dull, urgent := w.propose(1, w.mesh, w.add("dull")), w.propose(1, w.mesh, w.add("urgent"))
	w.approve(w.mesh, urgent, 6)
	w.approve(w.mesh, urgent, slices.Repeat([]int{2, 3, 4, 5, 1}, 3)...)
	item := w.item(urgent)
	const missing = "1 of admin6, admin7, admin8, admin9 must"
	if item.Next != "qmesh approve "+dull || item.Or != "qmesh reject "+dull || !strings.Contains(strings.Join(item.Notes, " "), missing) {
		t.Errorf("the advice is %+v", item)
	}
}

// Admins 1 to 5 have saved a removal at a dark site. At head office only admin1's vote shows.
func TestAReplacementLandsOnceItsApproversDecideTheRemovalAheadOfIt(t *testing.T) {
	for _, wanted := range []bool{true, false} {
		w := withApprovals(t, 9, 0)
		clinic, five := w.mesh.Clone(), []int{6, 7, 8, 9, 1}
		removal := w.propose(1, clinic, w.remove(texted))
		w.approve(clinic, removal, 2, 3, 4, 5)
		id := w.propose(1, w.mesh, roster.Change{DropAdmins: []wire.Key{w.key(5).Public()}, AddAdmins: []roster.Admin{w.org.Admin("admin10")}})
		w.approve(w.mesh, id, five...)
		if item := w.item(id); item.Next != "qmesh approve "+removal || item.Or != "qmesh reject "+removal {
			t.Fatalf("the advice is %+v", item)
		}
		for _, admin := range five {
			w.decide(admin, removal, wanted)
		}
		for _, admin := range five {
			w.decide(admin, id, true)
		}
		if w.mesh.Roster().Authority().IsAdmin(w.key(5).Public()) {
			t.Fatalf("the admin has not retired\n%s", w)
		}
		if barred, err := w.read(w.mesh, w.text(clinic)); !barred {
			t.Errorf("the clinic's text cuts nothing off: %v", err)
		}
	}
}

func TestASeatingGoesAheadOfAnUndecidedChange(t *testing.T) {
	w := withApprovals(t, 9, 0)
	w.land(roster.Change{DropAdmins: []wire.Key{w.key(9).Public()}, AddAdmins: []roster.Admin{w.org.Admin("admin10")}}, 1, 2, 3, 4, 5)
	seating := signer.Survey(w.mesh).Waiting[0]
	if !seating.Seating || !strings.HasPrefix(seating.Notes[0], "This finishes a change of admins") {
		t.Errorf("it is shown as %+v", seating)
	}
	w.propose(2, w.mesh, w.add("dull"))
	for _, admin := range []int{1, 3, 4, 5, 2} {
		w.decide(admin, seating.ID, true)
	}
	if !w.mesh.Roster().Authority().IsAdmin(w.key(10).Public()) {
		t.Errorf("the successor is not seated\n%s", w)
	}
}

func TestASeatingCostsTheNextChangesNoCommand(t *testing.T) {
	w := withApprovals(t, 9, 0)
	w.land(roster.Change{DropAdmins: []wire.Key{w.key(1).Public()}, AddAdmins: []roster.Admin{w.org.Admin("admin10")}}, 1, 2, 3, 4, 5)
	for _, c := range []roster.Change{{AddVouchers: []wire.Key{w.org.Key(laptop)}}, w.add("next"), w.add("last")} {
		id := w.propose(2, w.mesh, c)
		if w.approve(w.mesh, id, 3, 4, 5, 6); w.listed(id) {
			t.Fatalf("five commands are not enough\n%s", w)
		}
	}
}
