package signer

import (
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer/safety"
)

// stepRecall frees the voters of motions that this admin does not want. Denials add
// up across recalls, so it signs any that it can, and otherwise makes its own.
func (s *Session) stepRecall(o Options, r *Result) (handled bool, err error) {
	owed := s.toRecall()
	if len(owed) == 0 {
		return false, nil
	}
	// The admins after a motion judge its confirmation, and any newcomers can vote only there.
	parent := s.Tip
	if i := slices.IndexFunc(owed, func(m *chain.Node) bool {
		return s.undenied(s.Confirmation(m)) && !m.Roster.Authority().SameAdmins(s.Tip.Roster.Authority())
	}); i >= 0 {
		parent, owed = owed[i], owed[i:i+1]
	}
	for _, n := range s.Motions() {
		names := func(m *chain.Node) bool { return slices.Contains(n.Header.Drops, m.Hash) || n.Header.Parent == m.Hash }
		if n.Header.Recall && n.Judges().SameAdmins(parent.Roster.Authority()) && lists.Every(owed, names) && s.refusal(n) == nil {
			return true, s.vote(n.Entry)
		}
	}
	if r.Proposed = true; o.FollowOnly || s.moved {
		return false, nil
	}
	s.moved = true
	return true, s.move(parent, true)
}

func (s *Session) undenied(n *chain.Node) bool {
	return n.Judges().IsAdmin(s.rules.Self) && !s.Record.Voted(n.Hash) && !slices.Contains(s.Deniers(n), s.rules.Self)
}

// toRecall returns the motions that this admin has yet to deny, of those that
// others are recalling, or that it does not want and that stand in its way.
func (s *Session) toRecall() []*chain.Node {
	return lists.Filter(s.Motions(), func(n *chain.Node) bool {
		if n.Header.Slot.Term >= s.rules.MaxTerm() {
			return false // no recall could be above it (A1)
		}
		due := s.undenied(s.Confirmation(n)) || s.undenied(n) && s.Tip.Roster.Authority().IsAdmin(s.rules.Self)
		if due = due || s.Record.Voted(n.Hash) && !s.recalled(n) && !s.Record.Voted(s.Confirmation(n).Hash); !due || s.rules.Behind() || !s.Stands(n, s.Tip) {
			return false
		}
		unwanted := s.KeepsVouchers(n.Roster) || slices.ContainsFunc(s.publicIDs(n), s.Record.Rejects)
		// Its voters are bound until it is denied, and an admin who rejects it may run no further command.
		rejecting := len(lists.Among(s.publicIDs(n), s.rejected)) > 0
		begins := s.Record.Voted(n.Hash) || unwanted && s.mustBeRecalled(n)
		return begins || rejecting || s.recalled(n)
	})
}

// mustBeRecalled reports whether the log cannot simply go on without a motion.
func (b *board) mustBeRecalled(motion *chain.Node) bool {
	return !b.Droppable(motion.Judges(), motion.Hash) || slices.ContainsFunc(motion.IDs, b.TurnedDown)
}

// recalled reports whether some admin has begun to call a motion off, so that every tool joins in.
// The denials of a few who have rejected the motion speak only for them.
func (b *board) recalled(motion *chain.Node) bool {
	return slices.ContainsFunc(b.Motions(), func(n *chain.Node) bool {
		if !n.Header.Recall || !safety.Above(n.Header.Slot, motion.Header.Slot) || b.onlyWitnesses(n, motion) {
			return false
		}
		bystanders := lists.Without(b.rejectersOfReseat(motion), safety.Voters(motion))
		return b.mustBeRecalled(motion) || len(lists.Without(safety.Voters(n), bystanders)) > 0
	})
}

// rejectersOfReseat returns the admins whose last word is against a reseat in a motion.
func (b *board) rejectersOfReseat(motion *chain.Node) (admins []wire.Key) {
	for _, id := range motion.IDs {
		if h := b.held[id]; h.reseat() {
			admins = append(admins, b.Rejecters(h.Change, id)...)
		}
	}
	return admins
}

// outnumbered refuses a new motion after base if too few admins are left to agree to any reseat that the owner wants.
// The motion would bind its voters until those who have rejected the reseat had denied it again.
func (s *Session) outnumbered(base *chain.Node) error {
	a := base.Roster.Authority()
	var against []wire.Key
	for _, c := range lists.Filter(s.approvals, func(c *named) bool { return s.rules.Reseats(c.id) }) {
		if against = lists.Filter(s.Rejecters(c.Change, c.id), a.IsAdmin); len(a.Admins)-len(against) >= a.ReseatK() {
			return nil
		}
	}
	if against == nil {
		return nil
	}
	return fmt.Errorf("%w: %d admins must agree to a reseat, and %s rejected this one", ErrReseat, a.ReseatK(), list(adminNames(a, against)))
}
