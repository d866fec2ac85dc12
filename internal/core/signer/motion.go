package signer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer/safety"
)

// This is the planner for reseats. It confirms a motion that is proven. Otherwise it backs the
// highest motion that is no distraction and is as promising as its own would be. It moves only if there is none.

// stepReseat casts the next vote for a reseat, and reports whether to look again.
func (s *Session) stepReseat(o Options, r *Result) (more bool, err error) {
	motions := lists.Filter(s.Motions(), func(n *chain.Node) bool { return !n.Header.Recall && !s.Confirmation(n).Saved })
	for _, n := range motions {
		switch c := s.Confirmation(n); {
		case s.deserted(c):
		case s.Record.Voted(c.Hash) && s.Ledger.Carried(n) && s.rules.Consents(n) == nil, s.leavesToOthers(c):
			return false, nil
		case !s.Record.Voted(c.Hash) && s.refusal(c) == nil:
			return true, s.vote(c.Entry)
		}
	}
	if parent := s.witnessBase(motions); parent != nil && !s.moved {
		s.moved = true
		return true, s.move(parent, true)
	}
	base, best, err := s.bestBase()
	var highest, current *chain.Node
	for _, n := range slices.Backward(motions) {
		if !s.pursues(n) || highest != nil && s.distracts(n, highest, o) {
			continue
		}
		highest = n
		if s.prospects(n) >= best || s.awaitsAnswers(n) || s.worthWaiting(n, base) {
			current = n
		}
	}
	if current != nil {
		switch {
		case !s.Record.Voted(current.Hash):
			return true, s.vote(current.Entry)
		case !s.Ledger.Carried(current) && len(current.Votes) < current.Needs():
			if base = s.detour(current); base == nil {
				return false, nil
			}
			return s.moveOnce(base, o, r)
		}
		return false, cmp.Or(s.awaitsOwner(highest), s.refusal(s.Confirmation(current)), err)
	}
	if err = cmp.Or(s.awaitsOwner(highest), err, s.awaitsSeal()); err != nil {
		return false, err
	}
	return s.moveOnce(base, o, r)
}

// distracts reports whether one admin alone has moved again, and gains nothing over an earlier motion.
// Following would let it lead the others from term to term for ever, since a later vote rules out confirming.
func (s *Session) distracts(later, earlier *chain.Node, o Options) bool {
	if len(later.Votes) > 1 || !later.Judges().SameAdmins(earlier.Judges()) {
		return false
	}
	gain := s.prospects(later) - s.prospects(earlier)
	if repeats := earlier.Voted(later.Votes[0].Admin); gain <= 0 || !repeats {
		return gain < 0 || repeats
	}
	// A vote that denies nothing may have left the earlier one a denial short, and could do so again.
	// As in awaitsAnswers, it is left to an owner's later sitting to give up on that denial.
	was, now := s.Parent(earlier), s.Parent(later)
	patient := !s.Record.Voted(earlier.Hash) || s.justSigned(earlier) || o.FollowOnly
	return s.gradeBase(was) >= s.gradeBase(now) && (s.margin(was) >= s.margin(now) || patient && s.mayBeProven(earlier, safety.Distrust))
}

// leavesToOthers reports whether this admin has voted past a confirmation that the others can give.
// Any admins who could carry another motion include a quorum for that confirmation, so moving
// gains nothing. It would bind this admin, and too few may be left to finish or recall the motion.
func (s *Session) leavesToOthers(c *chain.Node) bool {
	motion := s.Parent(c)
	return safety.Above(s.Record.Top(), c.Header.Slot) && s.rules.Consents(motion) == nil && s.Proven(motion, s.suspicion())
}

func (s *Session) suspicion() safety.Suspicion {
	if s.rules.VouchersDestroyed {
		return safety.Trust
	}
	return safety.Distrust
}

func (s *Session) moveOnce(base *chain.Node, o Options, r *Result) (more bool, err error) {
	if err := s.outnumbered(base); err != nil {
		return false, err
	}
	if r.Proposed = true; o.FollowOnly || s.moved {
		return false, nil
	}
	s.moved = true
	return true, s.move(base, false)
}

// detour returns a parent on which a reseat could finish without those who have not signed
// a motion, or nil. As in awaitsAnswers, it is left to a later sitting to give up on them.
func (s *Session) detour(motion *chain.Node) *chain.Node {
	if s.justSigned(motion) || s.onlyLate(motion) {
		return nil
	}
	for _, base := range s.bases(s.adoptable) {
		// A change of admins is tried once, or an impatient admin could keep the others going to and fro.
		tried := slices.ContainsFunc(s.Adopts(base), s.changesAdmins) &&
			slices.ContainsFunc(s.Motions(), func(n *chain.Node) bool { return n.Judges().SameAdmins(base.Roster.Authority()) })
		if !tried && s.bypasses(base, motion, s.suspicion()) && (!s.rules.Behind() || s.rules.ExtendsSeen(base)) {
			return base
		}
	}
	return nil
}

// onlyLate reports whether a motion's parent was left once before, and enough admins for it have voted since.
func (b *board) onlyLate(motion *chain.Node) bool {
	return slices.ContainsFunc(b.Motions(), func(n *chain.Node) bool {
		since := lists.Filter(safety.AdminKeys(motion.Judges()), func(key wire.Key) bool { return safety.Above(b.tops[key], n.Header.Slot) })
		return n.Header.Parent == motion.Header.Parent && safety.Above(motion.Header.Slot, n.Header.Slot) && len(since) >= motion.Needs()
	})
}

// bypasses reports whether a motion is short of votes, and one after base would not be. That takes
// other admins, before or after an unaccepted change. Those who could not sign are taken to be present.
func (b *board) bypasses(base, motion *chain.Node, lying safety.Suspicion) bool {
	a := base.Roster.Authority()
	unasked := lists.Without(safety.AdminKeys(a), safety.AdminKeys(motion.Judges()))
	return !motion.Header.Recall && len(motion.Votes) < motion.Needs() && !a.SameAdmins(motion.Judges()) &&
		b.slack(base, append(safety.Voters(motion), unasked...), lying) > 0
}

// givenUp reports whether one of a motion's voters has left it for a detour.
func (b *board) givenUp(motion *chain.Node) bool {
	return slices.ContainsFunc(b.Motions(), func(n *chain.Node) bool {
		return safety.Above(n.Header.Slot, motion.Header.Slot) && !n.Header.Recall && len(lists.Among(safety.Voters(n), safety.Voters(motion))) > 0 &&
			b.bypasses(b.Parent(n), motion, safety.Trust)
	})
}

// keptApart names the change that keeps this admin from a motion that could be proven, while its own is short of votes and
// could not be. If nobody backs that change it is not listed, and the admins would displace each other's motions for ever.
func (s *Session) keptApart(o Options) error {
	if o.Unattended {
		return nil // only an owner can decide, and a Pace does not back off from a round that is held
	}
	motions := lists.Filter(s.Motions(), func(n *chain.Node) bool { return !n.Header.Recall })
	stuck := slices.ContainsFunc(motions, func(n *chain.Node) bool {
		last := s.Record.Voted(n.Hash) && s.Record.Top() == n.Header.Slot
		return last && len(n.Votes) < n.Needs() && s.margin(s.Parent(n)) <= 0
	})
	for _, n := range motions {
		if stuck && s.margin(s.Parent(n)) > 0 {
			return s.rules.ConsentsToAdopt(s.Parent(n))
		}
	}
	return nil
}

// othersWait says so if the owner wants changes that no motion which this admin signed brings along.
func (s *Session) othersWait() error {
	for _, n := range s.Motions() {
		if s.Record.Voted(n.Hash) && len(s.wanted(n)) == 0 {
			return nil
		}
	}
	return fmt.Errorf("%w: other changes wait until the reseat is saved", ErrReseat)
}

// awaitsAnswers reports whether a motion may yet be proven by admins who have not had their
// turn. It is left to a later sitting to give up on them, or they might never catch up.
func (s *Session) awaitsAnswers(n *chain.Node) bool {
	fresh := !s.Record.Voted(n.Hash) || s.justSigned(n)
	return fresh && len(n.Votes) >= n.Needs() && s.mayBeProven(n, safety.Trust)
}

// worthWaiting reports whether a motion is proven on trust, and would be without trust once the
// rest had signed it. Moving to another parent then gains nothing, unless those who were heard could prove that.
func (b *board) worthWaiting(n, other *chain.Node) bool {
	return b.Proven(n, safety.Trust) && b.mayBeProven(n, safety.Distrust) && b.slack(other, b.heard(other), safety.Distrust) <= 0
}

func (s *Session) justSigned(n *chain.Node) bool {
	return slices.ContainsFunc(s.rules.Unsent().Records, func(r chain.Record) bool { return r.Votes[0].Entry == n.Hash })
}

// refusal says why this admin will not vote for an entry, or nil if it will. The owner's
// word that the vouchers are destroyed is used only where no other motion could do without it.
func (s *Session) refusal(n *chain.Node) error {
	err := s.rules.Check(n.Entry)
	motion := s.Parent(n)
	onTrust := n.Header.Confirms() && (err == nil || errors.Is(err, ErrTrustsDenials)) && !s.Proven(motion, safety.Distrust)
	provable := func(base *chain.Node) bool { return s.slack(base, safety.Voters(motion), safety.Distrust) > 0 }
	if !onTrust {
		return err
	}
	better := lists.Filter(s.bases(s.bearable), provable)
	if len(better) == 0 {
		return err
	}
	// The owner may have to be told of a change that nobody backs, and that is therefore not listed.
	return cmp.Or(s.rules.ConsentsToAdopt(better[0]),
		fmt.Errorf("%w: it passes over an entry that a reseat could follow instead", ErrReseat))
}

// bearable reports whether a reseat could follow an entry and bring in nothing that the admins have taken back.
func (s *Session) bearable(n *chain.Node) bool {
	return !slices.ContainsFunc(n.IDs, func(id wire.Hash) bool {
		c := s.held[id]
		unwanted := !s.backed(c) || s.Record.Rejects(c.public)
		return unwanted && !s.rules.Allowed(c.Change, id) && !s.inertIn(n, id)
	})
}

// deserted reports whether so many have voted past a confirmation that those who are present may be too few for it.
func (b *board) deserted(c *chain.Node) bool {
	a := c.Judges()
	return len(a.Admins)-len(c.Votes)-len(lists.Without(b.maySign(c), safety.Voters(c))) > a.ReseatK()-a.K
}

// pursues reports whether a motion can still lead to a reseat with this admin's help.
func (s *Session) pursues(n *chain.Node) bool {
	if len(n.Votes)+len(s.maySign(n)) < n.Needs() || s.deserted(s.Confirmation(n)) {
		return false
	}
	if s.Record.Voted(n.Hash) {
		return s.Record.Top() == n.Header.Slot && s.rules.Consents(n) == nil
	}
	return s.refusal(n) == nil
}

// awaitsOwner keeps a motion from being displaced only because it follows a change
// that the owner has not looked at. The current motion is one that this admin can back.
func (s *Session) awaitsOwner(current *chain.Node) error {
	motions := lists.Filter(s.Motions(), func(n *chain.Node) bool { return !n.Header.Recall })
	if len(motions) == 0 || motions[0] == current || !slices.ContainsFunc(motions[0].IDs, s.rules.Reseats) {
		return nil
	}
	for _, n := range append(s.Adopts(s.Ledger.Node(motions[0].Header.Parent)), motions[0]) {
		for _, id := range n.IDs {
			if c := s.held[id]; !s.rules.Allowed(c.Change, id) && !s.Record.Rejects(c.public) && s.outstanding(c) {
				return fmt.Errorf("%w: the reseat comes with change %s, so approve or reject that too", ErrUnapproved, c.public.Short())
			}
		}
	}
	return nil
}

// awaitsSeal keeps an old approval from starting a second reseat behind one that is saved.
// The seal would make it needless, and too few admins may be left to finish or recall it.
func (s *Session) awaitsSeal() error {
	for _, c := range s.Ancestry(s.Tip) {
		followed := slices.ContainsFunc(s.Motions(), func(n *chain.Node) bool { return s.Extends(n, c) })
		if c.Saved && c.Header.Confirms() && !followed && !s.insists {
			return fmt.Errorf("%w: another reseat is saved; if its vouchers are gone too, run 'qmesh reseat' again", ErrReseat)
		}
	}
	return nil
}
