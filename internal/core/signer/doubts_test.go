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

// tryAll has some admins approve a change twice over, whatever their tools refuse.
func (w *world) tryAll(id string, admins ...int) {
	for _, admin := range slices.Repeat(admins, 2) {
		w.decide(admin, id, true)
	}
}

func TestNoVoterPassesASavedChangeOnARejectionAlone(t *testing.T) {
	for name, history := range map[string]func(t *testing.T) (*world, *chain.Ledger, string){
		"one voter still backs it": savedInTheDark,
		"all its voters here reject it": func(t *testing.T) (*world, *chain.Ledger, string) {
			w, dark, first := savedInTheDark(t)
			w.reject(first, 1)
			return w, dark, first
		},
		"a rejecter relents in the dark": func(t *testing.T) (*world, *chain.Ledger, string) {
			w := newWorld(t, 9, 0)
			first := w.propose(1, w.mesh, w.add("first"))
			w.approve(w.mesh, first, 2, 3, 4)
			dark := w.mesh.Clone()
			w.reject(first, 9, 5, 6, 7, 8)
			w.approve(dark, first, 9)
			return w, dark, first
		},
	} {
		for _, proposer := range []int{2, 5} { // a voter, and one who never voted
			t.Run(fmt.Sprint(name, ", admin", proposer), func(t *testing.T) {
				w, dark, first := history(t)
				second := w.propose(proposer, w.mesh, w.add("second"))
				w.tryAll(second, 1, 2, 3, 4, 5)
				w.expect("-second")
				if doubts := w.begin(1, w.mesh).Survey().Doubts; len(doubts) != 1 || doubts[0].ID != first {
					t.Errorf("a voter is shown %+v", doubts)
				}
				if holdup := w.item(second).Holdup; !strings.Contains(holdup, "admin1, admin2") || !strings.Contains(holdup, "nobody completed the rejected change "+first) {
					t.Errorf("the others are told: %s", holdup)
				}
				w.sync(dark)
				w.expect("first", "-second")
				w.tryAll(second, 1, 2, 3, 4, 5)
				w.expect("second")
			})
		}
	}
}

func TestTheRefusalNamesWhomToAsk(t *testing.T) {
	w, _, _ := savedInTheDark(t)
	second := w.propose(3, w.mesh, w.add("second"))
	w.approve(w.mesh, second, 4, 5, 6)
	if err := w.tryApprove(1, w.mesh, second); !errors.Is(err, signer.ErrMayBeSaved) || !strings.Contains(err.Error(), "admin7, admin8, admin9") {
		t.Fatalf("the voter was told %v", err)
	}
}

func TestAChangeBehindAnotherSaysWhoseVotesThatOneLacks(t *testing.T) {
	w := typo(t, 9, 0)
	ahead, behind := w.propose(6, w.mesh, w.add("ahead")), w.propose(6, w.mesh, w.add("behind"))
	w.approve(w.mesh, "", 7, 8, 9)
	_ = w.tryApprove(1, w.mesh, "")
	want := "This change is approved, and needs 1 more of the admins to vote for its place in the log: admin2, admin3, admin4, admin5, or admin1 once they confirm"
	for _, id := range []string{ahead, behind} {
		if holdup := w.item(id).Holdup; !strings.HasPrefix(holdup, want) {
			t.Errorf("%s\n%s", holdup, w)
		}
	}
}

// typo has admin1 propose a change and take it back.
func typo(t *testing.T, admins, k int) *world {
	w := newWorld(t, admins, k)
	w.reject(w.propose(1, w.mesh, w.add("typo")), 1)
	return w
}

func TestEnoughDenialsPassARejectedChangeWithNoWord(t *testing.T) {
	for _, c := range []struct {
		admins, k int
		present   []int
	}{{2, 2, []int{1, 2}}, {3, 2, []int{1, 2, 3}}, {3, 3, []int{1, 2, 3}}, {4, 3, []int{1, 2, 3}}, {9, 5, []int{1, 2, 3, 4, 5, 6}}, {9, 6, []int{1, 2, 3, 4, 5, 6}}} {
		for _, proposer := range []int{1, 2} {
			w := typo(t, c.admins, c.k)
			meant := w.propose(proposer, w.mesh, w.add("meant"))
			if proposer == 1 { // which then costs nobody a second command
				w.approve(w.mesh, meant, c.present[1:]...)
			} else {
				w.tryAll(meant, c.present...)
			}
			w.expect("meant", "-typo")
		}
	}
}

func TestTwoVotersWithDoubtsOfTheirOwnDenyEachOthers(t *testing.T) {
	w := newWorld(t, 3, 3)
	for i, id := range w.split([]int{1}, []int{2}) {
		w.reject(id, 1+i)
	}
	w.tryAll(w.propose(3, w.mesh, w.add("meant")), 1, 2, 3)
	w.expect("meant", "-d0", "-d1")
}

// Only three admins voted for neither, so no quorum could pass both without denials.
func TestVotersOfOneRejectedChangeDenyAnother(t *testing.T) {
	w := newWorld(t, 9, 0)
	ids := w.split([]int{1, 2, 3}, []int{4, 5, 6})
	w.reject(ids[0], 1, 2, 3)
	w.reject(ids[1], 4, 5, 6)
	w.tryAll(w.propose(9, w.mesh, w.add("meant")), 1, 2, 4, 5, 7, 8, 9)
	w.expect("meant", "-d0", "-d1")
}

func TestTheWordLastsForOneSittingAndNoAgentGivesIt(t *testing.T) {
	w := typo(t, 3, 0)
	s := w.begin(1, w.mesh)
	s.NeverSaved(signer.Doubted(s.Doubts())...)
	w.must(w.finish(s, w.mesh, signer.Options{}))
	meant := w.propose(2, w.mesh, w.add("meant"))
	w.tryAll(meant, 1, 2)
	_ = w.finish(w.begin(1, w.mesh), w.mesh, signer.Options{Unattended: true})
	w.expect("-meant")
	s = w.begin(1, w.mesh)
	s.NeverSaved(signer.Doubted(s.Survey().Doubts)...)
	w.must(w.finish(s, w.mesh, signer.Options{}))
	w.expect("meant", "-typo")
}

func TestARollCallSettlesOnlyAVoteThatNoMemberWouldCount(t *testing.T) {
	settles := func(w *world) bool {
		s := w.begin(1, w.mesh)
		return s.RollCallSettles(s.Doubts()[0])
	}
	w := newWorld(t, 3, 0)
	id := w.propose(1, w.mesh, w.add("typo"))
	if w.reject(id, 2, 3); settles(w) {
		t.Error("it settles a vote that still counts")
	}
	if w.reject(id, 1); !settles(w) {
		t.Error("it does not settle a vote that is taken back")
	}
	for _, admin := range []int{1, 2} {
		_, _ = w.tryPropose(admin, w.mesh, signer.Proposal{Change: w.remove(laptop)})
	}
	if settles(w) {
		t.Error("it settles a change that a removed device may have saved")
	}
}

func TestARollCallServesAnAgentUntilTheOwnerSignsAgain(t *testing.T) {
	for _, signsAgain := range []bool{false, true} {
		w := newWorld(t, 3, 0)
		id := w.propose(1, w.mesh, w.add("typo"))
		w.reject(id, 1)
		s := w.begin(1, w.mesh)
		if s.Clear(s.Doubts()...); signsAgain {
			w.decide(1, id, true)
			w.reject(id, 1)
		}
		w.tryAll(w.propose(2, w.mesh, w.add("meant")), 2, 1)
		_ = w.finish(w.begin(1, w.mesh), w.mesh, signer.Options{Unattended: true})
		if w.has("meant") == signsAgain {
			t.Errorf("after signing again is %v, landed is the same\n%s", signsAgain, w)
		}
	}
}

// This shows a limit. The four who are away may or may not have saved the first change.
func TestLimitAnApprovedChangeWaitsBehindAnUndecidedOne(t *testing.T) {
	w := newWorld(t, 9, 0)
	stray := w.propose(1, w.mesh, w.add("stray"))
	wanted := w.propose(2, w.mesh, w.add("wanted"))
	for range 3 {
		for admin := 1; admin <= 5; admin++ {
			_ = w.tryApprove(admin, w.mesh, wanted)
		}
	}
	if w.expect("-wanted", "-stray"); !w.item(wanted).Settled() {
		t.Fatal("the change is not approved")
	}
	w.approve(w.mesh, stray, 1, 2, 3, 4, 5, 1, 2, 3, 4)
	w.expect("wanted", "stray")
}

// This shows a limit. The admins present cannot tell this history from one in which the others never signed.
func TestLimitAFalseWordLogsASavedChangeLate(t *testing.T) {
	w, dark, first := savedInTheDark(t)
	w.vouches = true
	w.approve(w.mesh, w.propose(1, w.mesh, w.add("second")), 2, 3, 4, 5)
	w.expect("second", "-first")
	w.sync(dark)
	w.tryAll(first, 1, 2, 3, 4, 5)
	w.expect("first")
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

// Retired keys could have forged the last vote, so the change returns only as a proposal.
func TestAPassedChangeIsOfferedAgainOnceAllItsVotersHaveRetired(t *testing.T) {
	for _, retirees := range [][]int{{1}, {1, 2}} {
		for _, wanted := range []bool{false, true} {
			w := newWorld(t, 3, 0)
			w.vouches = true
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
			tool, err := chain.Load(w.mesh.Snapshot(), w.org.Scope.Scheme)
			w.must(err)
			offered := signer.Survey(tool).Waiting
			if len(offered) != 1 || offered[0].Settled() {
				t.Fatalf("with %v retired, these are offered: %+v", retirees, offered)
			}
			if len(retirees) == 2 {
				w.approve(w.mesh, "", 3, 4, 5)
			}
			if w.expect("-first"); wanted {
				w.tryAll(offered[0].ID, 3, 4)
				w.expect("first")
			} else {
				w.reject(offered[0].ID, 3, 4)
			}
			if left := signer.Survey(w.mesh).Waiting; len(left) > 0 {
				t.Errorf("with %v retired, these still wait: %+v", retirees, left)
			}
		}
	}
}

func BenchmarkASurveyBehindManyRejectedChanges(b *testing.B) {
	for _, rejected := range []int{10, 400} {
		b.Run(fmt.Sprint(rejected), func(b *testing.B) {
			w := newWorld(b, 9, 0)
			s := w.begin(1, w.mesh)
			for i := range 2 * rejected {
				item, err := s.Prepare(signer.Proposal{Change: w.add(fmt.Sprint("d", i))})
				w.must(errors.Join(err, s.Approve(item)))
			}
			w.must(w.finish(s, w.mesh, signer.Options{}))
			s = w.begin(1, w.mesh)
			for _, item := range s.Survey().Waiting[:rejected] {
				s.Reject(item)
			}
			_ = w.finish(s, w.mesh, signer.Options{})
			for admin := 2; admin <= 5; admin++ {
				_ = w.tryApprove(admin, w.mesh, "")
			}
			for b.Loop() {
				if len(w.begin(1, w.mesh).Survey().Doubts) != rejected {
					b.Fatal("the doubts are not shown")
				}
			}
		})
	}
}
