package signer

import (
	"cmp"
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer/safety"
)

// This file grades the entries that a motion could follow, and picks the best.

// slack is positive if a motion after parent would be proven once some admins had
// signed it. The larger it is, the more of them can stay away. Witnesses only deny its rivals.
func (b *board) slack(parent *chain.Node, signers []wire.Key, lying safety.Suspicion, witnesses ...wire.Key) int {
	a := parent.Roster.Authority()
	signers = lists.Among(safety.AdminKeys(a), signers)
	least := min(len(signers)-a.ReseatK()+1, b.Overlap(parent, signers, lying))
	for _, n := range b.Adopts(parent) {
		least = min(least, len(lists.Among(safety.AdminKeys(n.Judges()), slices.Concat(signers, safety.Voters(n))))-n.Judges().K+1)
		if b.Overtakes(n, signers) {
			return 0
		}
	}
	for _, n := range b.Rivals(parent) {
		least = min(least, b.DisproofAfter(parent, n, slices.Concat(signers, witnesses), lying))
	}
	return least
}

// heard returns the best guess at who is present, which the ledger does not show: the admins
// after parent, less those who have been silent since a motion got its votes without them, or was given up.
func (b *board) heard(parent *chain.Node) []wire.Key {
	polls := lists.Filter(b.Motions(), func(n *chain.Node) bool { return len(n.Votes) >= n.Needs() || b.givenUp(n) })
	return lists.Filter(safety.AdminKeys(parent.Roster.Authority()), func(key wire.Key) bool {
		return len(polls) > 0 && !slices.ContainsFunc(polls, func(n *chain.Node) bool {
			return n.Judges().IsAdmin(key) && safety.Above(n.Header.Slot, b.tops[key])
		})
	})
}

// grade ranks a parent for a motion: by what those who were heard could prove, then by what all
// could, and last by what they could with the outgoing admins. At 0 it is hopeless. Everyone grades alike, whatever their flags.
func (b *board) grade(parent *chain.Node, heard func(safety.Suspicion) bool) (grade int) {
	all := safety.AdminKeys(parent.Roster.Authority())
	possible := b.slack(parent, all, safety.Trust) > 0
	// Other admins may never make up a quorum, and then nothing would show who is present.
	sameAdmins := !slices.ContainsFunc(b.Adopts(parent), b.changesAdmins)
	witnessed := possible || b.slack(parent, all, safety.Trust, b.outgoing(parent)...) > 0
	for _, ok := range []bool{heard(safety.Distrust), heard(safety.Trust), possible && sameAdmins, b.slack(parent, all, safety.Distrust) > 0, possible, witnessed} {
		if grade <<= 1; ok {
			grade++
		}
	}
	return grade
}

func (b *board) gradeBase(parent *chain.Node) int {
	return b.grade(parent, func(lying safety.Suspicion) bool { return b.slack(parent, b.heard(parent), lying) > 0 })
}

// prospects grades a motion: by its parent until it has its votes, and then by those.
func (b *board) prospects(motion *chain.Node) int {
	parent := b.Parent(motion)
	if len(motion.Votes) < motion.Needs() {
		return b.gradeBase(parent)
	}
	return b.grade(parent, func(lying safety.Suspicion) bool { return b.Proven(motion, lying) })
}

// margin is the slack of a motion after parent that every admin signs.
func (b *board) margin(parent *chain.Node) int {
	return b.slack(parent, safety.AdminKeys(parent.Roster.Authority()), safety.Distrust)
}

// mayBeProven reports whether a motion would be, once all who still can had signed it.
func (b *board) mayBeProven(n *chain.Node, lying safety.Suspicion) bool {
	return b.slack(b.Parent(n), append(safety.Voters(n), b.maySign(n)...), lying) > 0
}

// bases returns the entries that a motion might follow, adopting only what is adoptable.
// It is never worse to follow an entry's child, unless that changes the admins, overtakes a change, repeats a removal,
// or is forked: passing over the child may then disprove all that is behind it at once.
func (b *board) bases(adoptable func(*chain.Node) bool) []*chain.Node {
	nodes, ok, bettered := []*chain.Node{b.Head}, map[wire.Hash]bool{b.Head.Hash: true}, map[wire.Hash]bool{}
	forked := b.forked()
	for _, n := range b.Nodes {
		ok[n.Hash] = n.Roster != nil && (n.Saved || ok[n.Header.Parent] && adoptable(n))
		if !ok[n.Hash] || n.Header.Motion() {
			continue
		}
		nodes = append(nodes, n)
		if !bettered[n.Header.Parent] {
			bettered[n.Header.Parent] = !forked[n.Hash] && !b.changesAdmins(n) && !b.Overtakes(n, nil) && !b.repeatsARemoval(n)
		}
	}
	return lists.Filter(nodes, func(n *chain.Node) bool { return !bettered[n.Hash] && b.Extends(n, b.Lock) })
}

// repeatsARemoval reports whether an entry logs a removal a second time, as only a dishonest admin's does.
func (b *board) repeatsARemoval(n *chain.Node) bool {
	before := b.Parent(n).Roster
	return slices.ContainsFunc(n.Changes, func(c roster.Change) bool { return safety.Repeats(before, &c) })
}

// forked returns the unsaved entries whose descendants no one motion can simply follow: rivals, or a change of admins.
func (b *board) forked() map[wire.Hash]bool {
	children, forked := map[wire.Hash]int{}, map[wire.Hash]bool{}
	for _, n := range slices.Backward(b.Nodes) {
		if n.Roster == nil || n.Header.Motion() {
			continue
		}
		children[n.Header.Parent]++
		forked[n.Hash] = children[n.Hash] > 1 && !n.Saved
		if children[n.Hash] > 1 || b.changesAdmins(n) {
			children[n.Header.Parent]++
		}
	}
	return forked
}

func anything(*chain.Node) bool { return true }

// adoptable reports whether this admin would have a motion adopt an entry. One with no
// changes needs nobody's approval, but the motion must be able to stand above it (A1).
func (s *Session) adoptable(n *chain.Node) bool {
	return n.Header.Slot.Term < s.rules.MaxTerm() && s.rules.MayAdopt(n) == nil
}

// bestBase returns the entry after which this admin would move to reseat, and its grade.
func (s *Session) bestBase() (best *chain.Node, grade int, err error) {
	var top []int
	for _, n := range s.bases(s.adoptable) {
		g := s.gradeBase(n)
		if g == 0 || s.rules.Behind() && !s.rules.ExtendsSeen(n) {
			continue
		}
		rank := []int{0, g, s.margin(n), -lists.Count(s.Adopts(n), s.repeatsARemoval), int(n.Header.Position)}
		if n.Roster.Authority().IsAdmin(s.rules.Self) {
			rank[0]++ // a newcomer can move only after the entry that brings it in, and until then counts as absent
		}
		if best == nil || slices.Compare(rank, top) > 0 {
			best, grade, top = n, g, rank
		}
	}
	switch {
	case best != nil:
		return best, grade, nil
	case s.rules.Behind():
		return nil, 0, safety.ErrOlderView
	}
	for _, n := range s.bases(anything) {
		if s.gradeBase(n) > 0 {
			return nil, 0, cmp.Or(s.rules.ConsentsToAdopt(n), errAmbiguous)
		}
	}
	return nil, 0, errAmbiguous
}

var errAmbiguous = fmt.Errorf("%w: the old vouchers may have sealed either of two entries, so no reseat is safe", ErrReseat)
