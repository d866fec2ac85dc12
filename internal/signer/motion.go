package signer

import (
	"cmp"
	"fmt"
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// This is the planner for reseats. It confirms a motion that is proven. Otherwise
// it backs the highest motion that is no distraction, unless another parent has better prospects.

// stepReseat casts the next vote for a reseat, and reports whether to look again.
func (s *Session) stepReseat(o Options, r *Result) (more bool, err error) {
	motions := filter(s.motions(), func(n *chain.Node) bool { return !n.Header.Recall && !s.confirmation(n).Saved })
	var current *chain.Node
	for _, n := range slices.Backward(motions) {
		if s.pursues(n) && (current == nil || !s.distracts(n, current, o)) {
			current = n
		}
	}
	for _, n := range motions {
		switch c := s.confirmation(n); {
		case s.deserted(c):
		case s.Record.voted(c.Hash) && s.l.Carried(n) && s.consents(n) == nil, s.leavesToOthers(c):
			return false, nil
		case !s.Record.voted(c.Hash) && s.refusal(c) == nil:
			return true, s.vote(c.Entry)
		}
	}
	base, best, err := s.bestBase()
	if current != nil && (s.prospects(current) >= best || s.awaitsAnswers(current) || s.worthWaiting(current, base)) {
		switch {
		case !s.Record.voted(current.Hash):
			return true, s.vote(current.Entry)
		case !s.l.Carried(current) && len(current.Votes) < current.Needs():
			if base = s.detour(current); base == nil {
				return false, nil
			}
			return s.moveOnce(base, o, r)
		}
		return false, cmp.Or(s.awaitsOwner(current), s.refusal(s.confirmation(current)), err)
	}
	if err = cmp.Or(s.awaitsOwner(current), err, s.awaitsSeal()); err != nil {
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
	was, now := s.l.Node(earlier.Header.Parent), s.l.Node(later.Header.Parent)
	patient := !s.Record.voted(earlier.Hash) || s.justSigned(earlier) || o.FollowOnly
	return s.gradeBase(was) >= s.gradeBase(now) && (s.margin(was) >= s.margin(now) || patient && s.mayBeProven(earlier, distrust))
}

// leavesToOthers reports whether this admin has voted past a confirmation that the others can give.
// Any admins who could carry another motion include a quorum for that confirmation, so moving
// gains nothing. It would bind this admin, and too few may be left to finish or recall the motion.
func (s *Session) leavesToOthers(c *chain.Node) bool {
	motion := s.l.Node(c.Header.Parent)
	return above(s.Record.top(), c.Header.Slot) && s.consents(motion) == nil && s.proven(motion, s.suspicion())
}

func (s *Session) suspicion() suspicion {
	if s.VouchersDestroyed {
		return trust
	}
	return distrust
}

func (s *Session) moveOnce(base *chain.Node, o Options, r *Result) (more bool, err error) {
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
		tried := slices.ContainsFunc(s.adopted(base), s.changesAdmins) &&
			slices.ContainsFunc(s.motions(), func(n *chain.Node) bool { return n.Judges().SameAdmins(base.Roster.Authority()) })
		if !tried && s.bypasses(base, motion, s.suspicion()) && (!s.behind() || s.extendsSeen(base)) {
			return base
		}
	}
	return nil
}

// onlyLate reports whether a motion's parent was left once before, and enough admins for it have voted since.
func (b *board) onlyLate(motion *chain.Node) bool {
	return slices.ContainsFunc(b.motions(), func(n *chain.Node) bool {
		since := filter(adminKeys(motion.Judges()), func(key wire.Key) bool { return above(b.tops[key], n.Header.Slot) })
		return n.Header.Parent == motion.Header.Parent && above(motion.Header.Slot, n.Header.Slot) && len(since) >= motion.Needs()
	})
}

// bypasses reports whether a motion is short of votes, and one after base would not be. That takes
// other admins, before or after an unaccepted change. Those who could not sign are taken to be present.
func (b *board) bypasses(base, motion *chain.Node, lying suspicion) bool {
	a := base.Roster.Authority()
	unasked := without(adminKeys(a), adminKeys(motion.Judges()))
	return !motion.Header.Recall && len(motion.Votes) < motion.Needs() && !a.SameAdmins(motion.Judges()) &&
		b.slack(base, append(voters(motion), unasked...), lying) > 0
}

// givenUp reports whether one of a motion's voters has left it for a detour.
func (b *board) givenUp(motion *chain.Node) bool {
	return slices.ContainsFunc(b.motions(), func(n *chain.Node) bool {
		return above(n.Header.Slot, motion.Header.Slot) && !n.Header.Recall && len(among(voters(n), voters(motion))) > 0 &&
			b.bypasses(b.l.Node(n.Header.Parent), motion, trust)
	})
}

// othersWait says so if the owner wants changes that no motion which this admin signed brings along.
func (s *Session) othersWait() error {
	for _, n := range s.motions() {
		if changes, _ := s.wanted(n); s.Record.voted(n.Hash) && len(changes) == 0 {
			return nil
		}
	}
	return fmt.Errorf("%w: other changes wait until the reseat is saved", ErrReseat)
}

// awaitsAnswers reports whether a motion may yet be proven by admins who have not had their
// turn. It is left to a later sitting to give up on them, or they might never catch up.
func (s *Session) awaitsAnswers(n *chain.Node) bool {
	fresh := !s.Record.voted(n.Hash) || s.justSigned(n)
	return fresh && len(n.Votes) >= n.Needs() && s.mayBeProven(n, trust)
}

// worthWaiting reports whether a motion is proven on trust, and would be without trust once the
// rest had signed it. Moving to another parent then gains nothing, unless those who were heard could prove that.
func (b *board) worthWaiting(n, other *chain.Node) bool {
	return b.proven(n, trust) && b.mayBeProven(n, distrust) && b.slack(other, b.heard(other), distrust) <= 0
}

func (s *Session) justSigned(n *chain.Node) bool {
	return slices.ContainsFunc(s.out.Records, func(r chain.Record) bool { return r.Votes[0].Entry == n.Hash })
}

// refusal says why this admin may not vote for an entry, or nil if it may.
func (s *Session) refusal(n *chain.Node) error {
	c, err := s.open(n.Entry)
	if err != nil {
		return err
	}
	return s.check(c)
}

// deserted reports whether so many have voted past a confirmation that those who are present may be too few for it.
func (b *board) deserted(c *chain.Node) bool {
	a := c.Judges()
	return len(a.Admins)-len(c.Votes)-len(without(b.maySign(c), voters(c))) > a.ReseatK()-a.K
}

// pursues reports whether a motion can still lead to a reseat with this admin's help.
func (s *Session) pursues(n *chain.Node) bool {
	if len(n.Votes)+len(s.maySign(n)) < n.Needs() || s.deserted(s.confirmation(n)) {
		return false
	}
	if s.Record.voted(n.Hash) {
		return s.Record.top() == n.Header.Slot && s.consents(n) == nil
	}
	return s.refusal(n) == nil
}

// awaitsOwner keeps a motion from being displaced only because it follows a change
// that the owner has not looked at. The current motion is one that this admin can back.
func (s *Session) awaitsOwner(current *chain.Node) error {
	motions := filter(s.motions(), func(n *chain.Node) bool { return !n.Header.Recall })
	if len(motions) == 0 || motions[0] == current || !slices.ContainsFunc(motions[0].IDs, s.reseats) {
		return nil
	}
	for _, n := range append(s.adopted(s.l.Node(motions[0].Header.Parent)), motions[0]) {
		for _, id := range n.IDs {
			if c := s.held[id]; !s.allowed(c.Change, id) && !s.Record.rejected(c.public) && s.outstanding(c) {
				return fmt.Errorf("%w: the reseat comes with change %s, so approve or reject that too", ErrUnapproved, c.public.Short())
			}
		}
	}
	return nil
}

// awaitsSeal keeps an old approval from starting a second reseat behind one that is saved.
// The seal would make it needless, and too few admins may be left to finish or recall it.
func (s *Session) awaitsSeal() error {
	for _, c := range s.ancestry(s.tip) {
		followed := slices.ContainsFunc(s.motions(), func(n *chain.Node) bool { return s.extends(n, c) })
		if c.Saved && c.Header.Confirms() && !followed && !s.insists {
			return fmt.Errorf("%w: another reseat is saved; if its vouchers are gone too, run 'qmesh reseat' again", ErrReseat)
		}
	}
	return nil
}

// outvoted reports whether another reseat has been accepted since this one was made, and no motion still holds it.
func outvoted(l *chain.Ledger, c *roster.Change) bool {
	if id := c.ID(); slices.ContainsFunc(l.Nodes(), func(n *chain.Node) bool { return n.Roster != nil && slices.Contains(n.IDs, id) }) {
		return false
	}
	for position := l.Head().Header.Position; position > c.Base; position-- {
		if r, ok := l.Record(position); !ok || r.Entry.Header.Reseat {
			return ok
		}
	}
	return false
}
