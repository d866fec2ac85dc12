package signer_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/core/signer/safety"
)

func (w *world) expectSigned(id string, admins int) {
	w.Helper()
	if signed := w.item(id).Signed; len(signed) != admins {
		w.Fatalf("%s is signed by %v, want %d\n%s", id, signed, admins, w)
	}
}

func (w *world) expectNoTerm() {
	w.Helper()
	opens := func(n *chain.Node) bool { return n.Header.Opener() }
	if w.mesh.Head().Header.Slot.Term > 0 || slices.ContainsFunc(w.mesh.Nodes(), opens) {
		w.Fatalf("somebody had to sign again\n%s", w)
	}
}

// agents has each admin's agent take two rounds, the second of which may propose.
func (w *world) agents(admins ...int) {
	for _, followOnly := range []bool{true, false, true} {
		for _, admin := range admins {
			_ = w.finish(w.begin(admin, w.mesh), w.mesh, signer.Options{FollowOnly: followOnly, Unattended: true})
		}
	}
}

func TestANewProposalCostsNoVote(t *testing.T) {
	w := newWorld(t, 9, 0)
	x := w.propose(1, w.mesh, w.add("x"))
	w.approve(w.mesh, x, 2, 3)
	y := w.propose(4, w.mesh, w.add("y"))
	w.approve(w.mesh, "", 5)
	w.expectSigned(x, 4)
	w.expectSigned(y, 2)
	w.approve(w.mesh, x, 4) // behind its own vote
	w.expect("x", "-y")
	w.approve(w.mesh, y, 1, 6, 7)
	w.expect("y")
	w.expectNoTerm()
}

func TestAnOpenerCanBeSignedAfterItsChild(t *testing.T) {
	w := newWorld(t, 9, 0)
	ids := w.split([]int{1}, []int{2})
	w.approve(w.mesh, "", 1, 2, 3, 4)
	y := w.propose(5, w.mesh, w.add("y"))
	w.approve(w.mesh, y, 6)
	w.approve(w.mesh, ids[0], 5)
	w.approve(w.mesh, ids[1], 5)
	w.expect("d0", "d1")
	if w.expectSigned(y, 2); w.mesh.Head().Header.Slot.Term != 1 {
		t.Fatal(w)
	}
}

// Each change gets five approvals, one command each, in any order among the proposals and each other.
func TestApprovalsInAnyOrderAreGivenOnce(t *testing.T) {
	for seed := range uint64(40) {
		w, rng := newWorld(t, 9, 0), rand.New(rand.NewPCG(seed, 3))
		type approval struct {
			admin int
			id    string
		}
		var due []approval
		for made := 0; made < 8 || len(due) > 0; {
			if i := rng.IntN(len(due) + 4); i < len(due) {
				w.approve(w.mesh, due[i].id, due[i].admin)
				due = slices.Delete(due, i, i+1)
			} else if made < 8 {
				admins, c := rng.Perm(9), w.add(fmt.Sprint("d", made))
				if made%4 == 3 {
					c = w.remove(fmt.Sprintf("clinic-1-device-%d", 1+made/4))
				}
				id := w.propose(1+admins[0], w.mesh, c)
				for _, admin := range admins[1:5] {
					due = append(due, approval{1 + admin, id})
				}
				made++
			}
		}
		if w.expectNoTerm(); w.mesh.Head().Header.Position != 8 {
			t.Fatalf("seed %d: %s", seed, w)
		}
	}
}

func TestAChangeThatItsSignersRejectBlocksNoOther(t *testing.T) {
	for signers := 1; signers <= 4; signers++ {
		for _, queuedFirst := range []bool{false, true} {
			w, regretful := newWorld(t, 9, 0), []int{1, 2, 3, 4}[:signers]
			w.vouches = true
			x := w.propose(1, w.mesh, w.add("x"))
			w.approve(w.mesh, x, regretful[1:]...)
			if !queuedFirst {
				w.reject(x, regretful...)
			}
			y := w.propose(5, w.mesh, w.add("y"))
			if queuedFirst {
				w.reject(x, regretful...)
				w.approve(w.mesh, y, 5)
			}
			w.approve(w.mesh, y, 1, 2, 3, 4)
			w.expect("y", "-x")
			// It had no effect, so its device can still be added.
			w.approve(w.mesh, w.propose(1, w.mesh, w.add("x")), 2, 3, 4, 5)
			w.expect("x")
		}
	}
}

// Four back x, and a fifth key is lost, so too few can deny it.
func TestAChangeThatAQuorumRejectsBlocksNoOther(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.vouches = true
	x := w.propose(1, w.mesh, w.add("x"))
	w.approve(w.mesh, x, 2, 3, 4)
	w.reject(x, 5, 6, 7, 8, 9)
	y := w.propose(5, w.mesh, w.add("y"))
	w.approve(w.mesh, y, 6, 7, 8)
	w.reject(x, 1)
	w.approve(w.mesh, y, 1)
	w.agents(1, 5, 6, 7, 8)
	w.expect("y", "-x")
}

// Admin1 signed x with four others at a site that is cut off, and one of those is among the others' quorum.
func TestOneRegretCancelsNothingThatAnotherSignerBacks(t *testing.T) {
	w := newWorld(t, 9, 0)
	x := w.propose(1, w.mesh, w.add("x"))
	site := w.mesh.Clone()
	w.approve(site, x, 2, 3, 4, 5)
	w.reject(x, 1)
	y := w.propose(6, w.mesh, w.add("y"))
	w.approve(w.mesh, y, 7, 8, 9, 2)
	_ = w.tryApprove(1, w.mesh, y)
	w.expect("-y")
	w.sync(site)
	w.persist(1, 2, 6, 7, 8)
	w.expect("x", "y")
}

func TestNobodySignsACancellationOfWhatASignerBacks(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.approve(w.mesh, w.propose(1, w.mesh, w.add("x")), 2)
	x := w.mesh.Nodes()[0]
	w.reject(signer.ID(&x.Changes[0]).Short(), 1)
	cancel := roster.Cancel(x.Changes[0].Base, x.IDs[0])
	e, err := w.mesh.Draft(chain.Proposal{Parent: w.mesh.Head().Hash, Term: 1, Lists: []chain.Entry{x.Entry}, Changes: []roster.Change{cancel}})
	w.must(err)
	if err := safety.Open(w.key(3), &safety.Record{}, w.mesh).Vote(e); !errors.Is(err, safety.ErrUnapproved) {
		t.Fatal(err)
	}
	w.reject(signer.ID(&x.Changes[0]).Short(), 2)
	w.must(safety.Open(w.key(3), &safety.Record{}, w.mesh).Vote(e))
}

// Admin9 signs a change and its cancellation, rejects both, and offers an entry that cancels each.
func TestACancelledCancellationSmugglesNothingIn(t *testing.T) {
	w := newWorld(t, 9, 0)
	x := w.add("x")
	cancel := roster.Cancel(x.Base, x.ID())
	var earlier []chain.Entry
	offer := func(changes ...roster.Change) chain.Entry {
		e, err := w.mesh.Draft(chain.Proposal{Parent: w.mesh.Head().Hash, Term: uint64(len(earlier) + 1), Lists: earlier, Changes: changes})
		w.must(err)
		_, err = w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Vote(e, w.key(9))}})
		w.must(err)
		earlier = append(earlier, e)
		return e
	}
	offer(x, cancel)
	word, err := chain.SignWithdrawal(w.org.Scope, w.key(9), chain.Withdrawal{Serial: 1, Changes: []wire.Hash{x.ID(), cancel.ID()}})
	w.must(err)
	_, err = w.mesh.Add(chain.Bundle{Withdrawals: []chain.Withdrawal{word}})
	w.must(err)
	smuggler := offer(roster.Cancel(x.Base, cancel.ID()))
	if err := safety.Open(w.key(1), &safety.Record{}, w.mesh).Vote(smuggler); !errors.Is(err, safety.ErrUnapproved) {
		t.Fatal(err)
	}
}

func TestAReplacementThatItsSignersRejectBlocksNoOther(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.vouches = true
	replace := w.add("new")
	replace.Remove = w.remove("clinic-1-device-1").Remove
	x := w.propose(1, w.mesh, replace)
	w.approve(w.mesh, x, 2, 3, 4)
	w.reject(x, 1, 2, 3, 4)
	w.approve(w.mesh, w.propose(5, w.mesh, w.add("y")), 1, 2, 3, 4)
	w.expect("y", "-new", "clinic-1-device-1")
}

// A removal of two devices waits, and a quorum wants only one of them gone.
func TestARemovalIsNotHiddenByAWiderOne(t *testing.T) {
	for _, backers := range [][]int{{1}, {1, 9}} {
		w := newWorld(t, 9, 0)
		wider := w.remove("clinic-1-device-1")
		wider.Remove = append(wider.Remove, w.org.Key("clinic-1-device-2"))
		w.approve(w.mesh, w.propose(1, w.mesh, wider), backers[1:]...)
		id := w.propose(2, w.mesh, w.remove("clinic-1-device-1"))
		w.item(id)
		w.approve(w.mesh, id, 3, 4, 5, 6)
		if !w.mesh.Barred(wider.Remove[0]) {
			t.Error("its order has waited for the wider one")
		}
		w.approve(w.mesh, id, 2, 3, 4, 5, 6) // that may only be slow, so passing it takes a second approval
		w.expect("-clinic-1-device-1", "clinic-1-device-2")
	}
}

func TestAnEditDoesNotQueueAheadOfItsDevice(t *testing.T) {
	w := newWorld(t, 9, 0)
	w.split([]int{1, 2, 3, 4, 5}, []int{6})
	w.propose(1, w.mesh, w.add("waiting"))
	w.propose(6, w.mesh, roster.Change{Edit: []roster.MemberEdit{{Key: w.org.Key("d1"), Tag: []string{"x"}}}})
	w.persist(1, 2, 3, 4, 6)
	if m, _ := w.mesh.Roster().ByName("d1"); m == nil || !slices.Contains(m.Tags, "x") {
		t.Fatal(w)
	}
}

// The admin who took its signature back is the last of the next change's five.
func TestAFalseAlarmCostsTheNextChangeNothing(t *testing.T) {
	for _, signers := range [][]int{{5}, {5, 4}} {
		w := newWorld(t, 9, 0)
		alarm := w.propose(5, w.mesh, w.remove("clinic-1-device-1"))
		w.approve(w.mesh, alarm, signers[1:]...)
		w.reject(alarm, signers...)
		w.approve(w.mesh, w.propose(1, w.mesh, w.add("y")), 2, 3, 4, 5)
		w.expect("y", "clinic-1-device-1")
	}
}

// Two of a bare quorum each took back a removal whose vote no device has, and which their tools therefore keep to themselves.
func TestAdminsWithUnpublishedVotesSignTogether(t *testing.T) {
	w := newWorld(t, 5, 0)
	for admin := 1; admin <= 2; admin++ {
		w.propose(admin, w.mesh.Clone(), w.remove(fmt.Sprint("clinic-1-device-", admin)))
		s := w.begin(admin, w.mesh)
		for _, item := range s.Survey().Waiting {
			s.Reject(item)
		}
		_ = w.finish(s, w.mesh, signer.Options{})
	}
	w.propose(3, w.mesh, w.add("y"))
	w.persist(1, 2, 3)
	w.expect("y")
}

func TestAnAbandonedChangeIsPassedOver(t *testing.T) {
	for name, nudge := range map[string]func(w *world, x, y string){
		"by approving again": func(w *world, _, y string) { w.approve(w.mesh, y, 2, 3, 4, 5, 6) },
		"by agents":          func(w *world, _, _ string) { w.agents(2, 3, 4, 5, 6) },
		"by one rejection, and any admin's next command": func(w *world, x, _ string) {
			w.reject(x, 2)
			for _, admin := range []int{6, 7, 8, 9} {
				w.must(w.finish(w.begin(admin, w.mesh), w.mesh, signer.Options{}))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 9, 0)
			x, y := w.propose(1, w.mesh, w.add("x")), w.propose(2, w.mesh, w.add("y"))
			w.approve(w.mesh, y, 3, 4, 5, 6)
			w.expect("-y") // x may only be slow
			w.expectNoTerm()
			nudge(w, x, y)
			w.expect("y", "-x")
		})
	}
}

func TestAWithdrawalCountsWhileAChangeWaitsForItsParent(t *testing.T) {
	w := newWorld(t, 9, 0)
	x, y := w.propose(1, w.mesh, w.add("x")), w.propose(2, w.mesh, w.add("y"))
	w.approve(w.mesh, y, 3, 4, 6)
	unaware := w.mesh.Clone()
	w.reject(y, 6)
	w.approve(w.mesh, y, 5)
	pull(unaware, w.mesh)
	pull(w.mesh, unaware)
	w.approve(w.mesh, x, 2, 3, 4, 5)
	w.expect("x", "-y")
	w.approve(w.mesh, y, 7)
	w.expect("y")
}

// Four admins and a convict are no quorum, so a fifth admin's tool must not follow them unasked.
func TestAConvictsVoteDecidesNothing(t *testing.T) {
	w := newWorld(t, 9, 0)
	doubleSign(w)
	retire := roster.Change{DropAdmins: []wire.Key{w.key(5).Public()}}
	w.approve(w.mesh, w.propose(1, w.mesh, retire), 2, 6, 7)
	nodes := w.mesh.Nodes()
	thaw := nodes[len(nodes)-1]
	_, err := w.mesh.Add(chain.Bundle{Records: []chain.Record{w.org.Vote(thaw.Entry, w.key(5))}})
	w.must(err)
	if len(thaw.Header.Convicts) != 1 || len(thaw.Votes) != 5 || thaw.Saved {
		t.Fatalf("the thaw has %d votes and %d convicts", len(thaw.Votes), len(thaw.Header.Convicts))
	}
	if err := safety.Open(w.key(9), &safety.Record{}, w.mesh).Vote(thaw.Entry); !errors.Is(err, safety.ErrUnapproved) {
		t.Fatal(err)
	}
}
