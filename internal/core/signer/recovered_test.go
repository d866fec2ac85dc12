package signer_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func TestARecoveredRecordMarksItsVotesUntilItsOwnChangeIsAccepted(t *testing.T) {
	for format, want := range map[uint64][]bool{3: {true, false}, 4: {true, false}, 5: {true, false}} {
		w := newWorldIn(t, format, 3, 2)
		w.tick = 1000
		w.begin(1, w.mesh).MarkRecovered()
		for i, marked := range want {
			w.approve(w.mesh, w.propose(1, w.mesh, roster.Change{Lease: time.Duration(i+1) * time.Hour}), 2)
			head := w.mesh.Head()
			if got := slices.ContainsFunc(head.Votes, func(v chain.Vote) bool { return v.Recovered() }); got != marked || head.Header.Position != uint64(i+1) {
				t.Errorf("in format %d, entry %d has a marked vote: %t", format, head.Header.Position, got)
			}
		}
	}
}

func TestOnlyAChangeThatAKeyHasProposedSinceEndsItsRecovery(t *testing.T) {
	for _, format := range []uint64{4, 5} { // the device may have missed the switch
		w := newWorldIn(t, format, 3, 2)
		w.tick = 1000
		w.begin(1, w.mesh).MarkRecovered()
		old := w.propose(1, w.mesh, roster.Change{Lease: time.Hour})
		w.begin(1, w.mesh).MarkRecovered() // the record is restored again
		if w.approve(w.mesh, old, 2); !w.begin(1, w.mesh).Record.Recovered() {
			t.Errorf("in format %d, an entry that may have been sealed before has ended it", format)
		}
		w.propose(2, w.mesh, roster.Change{Lease: 2 * time.Hour})
		if w.propose(1, w.mesh, roster.Change{Lease: 2 * time.Hour}); !w.begin(1, w.mesh).Record.OwesAProposal() || w.mesh.Head().Header.Position != 2 {
			t.Errorf("in format %d, another's change has ended it, though only a clock calls that new", format)
		}
		own := w.propose(1, w.mesh, roster.Change{Lease: 3 * time.Hour})
		if r := w.begin(1, w.mesh).Record; !r.Recovered() || r.OwesAProposal() {
			t.Errorf("in format %d, its own change waits, and recovered is %t", format, r.Recovered())
		}
		if w.approve(w.mesh, own, 2); len(w.begin(1, w.mesh).Record.Rejected) > 0 {
			t.Errorf("in format %d, its own change has not ended it", format)
		}
	}
}

// staysMarked has an admin recover on a clock that is over a day slow. After a while by that clock,
// the admin meets three entries from before the recovery, one at a time, and votes for each.
func staysMarked(t *testing.T, while, apart time.Duration) bool {
	w := newWorld(t, 3, 2)
	w.tick, w.now = 1000, (24 * time.Hour).Milliseconds()
	elsewhere := w.org.Ledger()
	for _, name := range []string{"a", "b", "c"} {
		w.propose(2, elsewhere, w.add(name))
		w.now += apart.Milliseconds()
	}
	w.now = 0
	w.begin(1, w.mesh).MarkRecovered()
	w.now += while.Milliseconds()
	for _, n := range elsewhere.Nodes() {
		_, err := w.mesh.Add(chain.Bundle{Records: []chain.Record{n.Record()}})
		w.must(err)
		w.approve(w.mesh, "", 1)
		w.now += apart.Milliseconds()
	}
	if position := w.mesh.Head().Header.Position; position != 3 {
		t.Fatalf("the log is at %d", position)
	}
	return w.begin(1, w.mesh).Record.Recovered()
}

func TestVotesForOlderEntriesEndNoRecovery(t *testing.T) {
	for _, while := range []time.Duration{0, 25 * time.Hour} {
		for _, apart := range []time.Duration{0, 2 * time.Hour} {
			if !staysMarked(t, while, apart) {
				t.Errorf("entries that came after %v, and %v apart, have ended it", while, apart)
			}
		}
	}
}

// removalByARecoveredKey returns its vote.
func removalByARecoveredKey(t *testing.T, format uint64) *chain.Vote {
	w := newWorldIn(t, format, 1, 1)
	w.begin(1, w.mesh).MarkRecovered()
	w.propose(1, w.mesh, w.remove("clinic-1-device-1"))
	return &w.mesh.Head().Votes[0]
}

func TestTheMarkOfARecoveryIsInNoOrderThatTheFirstReleasesMustRead(t *testing.T) {
	if v := removalByARecoveredKey(t, 3); len(v.Heard) > 0 {
		t.Errorf("its order names %v", v.Heard)
	}
	for _, format := range []uint64{4, 5} {
		if !removalByARecoveredKey(t, format).Recovered() {
			t.Errorf("in format %d the vote is not marked", format)
		}
	}
}

// Two of five admins have lost their votes for an entry that the lost vouchers sealed.
func TestRecoveredKeysDenyNothingInAReseatWithoutARollCall(t *testing.T) {
	for _, rollCall := range []bool{false, true} {
		w := bereft(t, 5)
		holder := w.mesh.Clone()
		w.approve(holder, w.propose(1, holder, roster.Change{Lease: time.Hour}), 2, 5)
		for _, admin := range []int{1, 2} {
			delete(w.records, admin)
			w.begin(admin, w.mesh).MarkRecovered()
		}
		w.destroyed = rollCall
		id, held := w.tryReseat(3, w.mesh, "clinic-1-device-1")
		w.must(held)
		for range 2 {
			for admin := 1; admin <= 4; admin++ {
				_ = w.tryApprove(admin, w.mesh, id) // a refusal leaves no confirmation
			}
		}
		confirmed := slices.ContainsFunc(append(w.mesh.Nodes(), w.mesh.Head()), func(n *chain.Node) bool { return n.Header.Confirms() })
		if confirmed != rollCall {
			t.Errorf("with a roll call is %t, and confirmed is %t\n%s", rollCall, confirmed, w)
		}
	}
}

// abstaining has admin1 forget a queue of two proposals at a site that is off, and recover without it.
func abstaining(t *testing.T, admins int) (w *world, off *chain.Ledger) {
	w = newWorld(t, admins, 0)
	off = w.mesh.Clone()
	w.propose(1, off, w.add("one"))
	w.propose(1, off, w.add("two"))
	w.records[1] = nil
	s := w.begin(1, w.mesh)
	s.MarkRecovered()
	s.Abstain()
	return w, off
}

func TestARecoveredKeyApprovesAndLeavesTheVotesToTheOthers(t *testing.T) {
	w, off := abstaining(t, 3)
	for _, name := range []string{"first", "second"} {
		if held := w.tryApprove(1, w.mesh, w.propose(2, w.mesh, w.add(name))); !errors.Is(held, signer.ErrAbstains) {
			t.Fatalf("it was held by %v", held)
		}
		w.agents(1, 3) // admin3 has approved nothing
		w.expect(name)
	}
	theft := w.propose(2, w.mesh, w.remove(laptop))
	if _ = w.tryApprove(1, w.mesh, theft); !w.mesh.Barred(w.org.Key(laptop)) {
		t.Error("it signs no order")
	}
	w.sync(off)
	w.expect()
}

func TestARecoveredKeyVotesWhereTheOthersCannotDoWithoutIt(t *testing.T) {
	t.Run("its owner proposes, and does not just approve again", func(t *testing.T) {
		w, _ := abstaining(t, 3)
		id := w.propose(2, w.mesh, w.add("new"))
		for _, again := range []string{id, id, ""} {
			_ = w.tryApprove(1, w.mesh, again)
		}
		w.expect("-new")
		w.approve(w.mesh, w.propose(1, w.mesh, w.add("next")), 2)
		w.expect("new", "next")
	})
	t.Run("the proposer was recovered too", func(t *testing.T) {
		w, _ := abstaining(t, 3)
		w.begin(2, w.mesh).MarkRecovered()
		w.approve(w.mesh, w.propose(2, w.mesh, w.add("new")), 1)
		w.expect("new")
	})
	t.Run("the quorum is every admin", func(t *testing.T) {
		w, _ := abstaining(t, 2)
		w.approve(w.mesh, w.propose(2, w.mesh, w.add("new")), 1)
		w.expect("new")
	})
}

// This is expected to fail: it passes while the bug shows.
func TestKnownIssueARecoveredKeyThatMustVoteCanSignTwice(t *testing.T) {
	w, off := abstaining(t, 3)
	w.propose(1, w.mesh, w.add("new"))
	if w.sync(off); !w.mesh.Frozen() {
		t.Error("the log has not frozen: take this out of the known issues")
	}
}
