package signer_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
)

// savedInTheDark has a quorum reject a change that a dark site has saved with the votes of admins 1 and 2.
func savedInTheDark(t *testing.T) (w *world, dark *chain.Ledger, id string) {
	w = newWorld(t, 9, 0)
	id = w.propose(1, w.mesh, w.add("first"))
	w.approve(w.mesh, id, 2)
	dark = w.mesh.Clone()
	w.approve(dark, id, 7, 8, 9)
	w.reject(id, 2, 3, 4, 5, 6)
	return w, dark, id
}

func TestAnOutvotedBackerKeepsASavedChangeInItsPlace(t *testing.T) {
	w, dark, first := savedInTheDark(t)
	second := w.propose(2, w.mesh, w.add("second"))
	w.approve(w.mesh, second, 3, 4, 5)
	if err := w.tryApprove(1, w.mesh, second); !errors.Is(err, signer.ErrMayBeSaved) || !strings.Contains(err.Error(), "admin7, admin8, admin9") {
		t.Fatalf("the backer was told %v", err)
	}
	w.expect("-second")
	shown := func(item signer.Item) bool { return item.StillBacked() && item.Next == "qmesh reject "+first }
	if !slices.ContainsFunc(w.begin(1, w.mesh).Survey().Waiting, shown) {
		t.Error("the backer is not shown the change")
	}
	if notes := strings.Join(w.item(second).Notes, " "); !strings.Contains(notes, "admin1 cannot vote without running 'qmesh reject "+first) || strings.Contains(notes, "Any admin") {
		t.Errorf("the others are told: %s", notes)
	}
	w.sync(dark)
	w.expect("first", "-second")
}

func TestBackersPassAChangeWhoseFifthVoteNamesAWithdrawal(t *testing.T) {
	w := newWorld(t, 9, 0)
	first := w.propose(1, w.mesh, w.add("first"))
	w.approve(w.mesh, first, 2, 3, 4)
	w.reject(first, 2)
	w.approve(w.mesh, first, 5)
	w.approve(w.mesh, "", 1, 3, 4, 5)
	w.reject(first, 6, 7, 8, 9)
	w.approve(w.mesh, w.propose(1, w.mesh, w.add("second")), 2, 3, 4, 5)
	w.expect("second", "-first")
}

func TestBackersWaitIfTheFifthVoterHadNotHeardTheWithdrawal(t *testing.T) {
	w := newWorld(t, 9, 0)
	first := w.propose(1, w.mesh, w.add("first"))
	site := w.mesh.Clone()
	w.approve(w.mesh, first, 2, 3, 4)
	dark := w.mesh.Clone()
	w.approve(site, first, 5)
	pull(dark, site)
	w.reject(first, 2, 6, 7, 8, 9)
	w.sync(site)
	second := w.propose(2, w.mesh, w.add("second"))
	w.approve(w.mesh, second, 6, 7, 8)
	if err := w.tryApprove(1, w.mesh, second); !errors.Is(err, signer.ErrMayBeSaved) {
		t.Fatalf("the backer was told %v", err)
	}
	w.sync(dark)
	w.expect("first", "-second")
}

// This passes while the limit shows. The admins present cannot tell this history from one in which the others never signed.
func TestKnownIssueASavedChangeIsPassedOnceAllItsVotersPresentRejectIt(t *testing.T) {
	w, _, first := savedInTheDark(t)
	w.reject(first, 1)
	w.approve(w.mesh, w.propose(1, w.mesh, w.add("second")), 2, 3, 4, 5)
	w.expect("second", "-first")
}

func TestNewAdminsCannotDenyARemovalThatTheOldOnesMayHaveSaved(t *testing.T) {
	w := newWorld(t, 3, 0)
	dark := w.mesh.Clone()
	succession := w.propose(2, w.mesh, w.succeed(1, "admin4"))
	w.approve(dark, w.propose(1, dark, w.remove(laptop)), 2)
	w.approve(w.mesh, succession, 3)
	w.approve(dark, succession, 1)
	later := w.propose(3, w.mesh, w.add("later"))
	for _, admin := range []int{2, 2, 3, 2, 3} {
		_ = w.tryApprove(admin, w.mesh, later)
	}
	w.expect("-later")
	w.sync(dark)
	w.routine(2, 3, 2, 3)
	w.expect("later", "-"+laptop)
}

// This passes while the limit shows. A word that is given at a dark site is as hidden as a vote there.
func TestKnownIssueASavedChangeIsPassedIfARejecterRelentedInTheDark(t *testing.T) {
	w := newWorld(t, 9, 0)
	first := w.propose(1, w.mesh, w.add("first"))
	w.approve(w.mesh, first, 2, 3, 4)
	dark := w.mesh.Clone()
	w.reject(first, 9, 5, 6, 7, 8)
	w.approve(dark, first, 9)
	if signer.Survey(dark).Waiting[0].Stage != signer.Saved {
		t.Fatal("it is not saved")
	}
	w.approve(w.mesh, w.propose(1, w.mesh, w.add("second")), 2, 3, 4, 5)
	w.expect("second", "-first")
}

// This passes while the bug shows. Retired keys could have forged such an entry.
func TestKnownIssueAPassedChangeIsLostOnceAllItsVotersHaveRetired(t *testing.T) {
	for _, retirees := range [][]int{{1}, {1, 2}} {
		w := newWorld(t, 3, 0)
		first := w.propose(2, w.mesh, w.add("first"))
		dark := w.mesh.Clone()
		w.reject(first, 2)
		for _, admin := range retirees {
			w.approve(w.mesh, w.propose(2, w.mesh, w.succeed(admin, fmt.Sprint("admin", admin+3))), 3)
			w.routine(3, 2*admin, 3)
		}
		w.approve(dark, first, 1)
		if signer.Survey(dark).Waiting[0].Stage != signer.Saved {
			t.Fatal("it is not saved")
		}
		w.sync(dark)
		if offered := len(signer.Survey(w.mesh).Waiting) > 0; offered != (len(retirees) == 1) {
			t.Errorf("with %v retired, offered is %v", retirees, offered)
		}
	}
}
