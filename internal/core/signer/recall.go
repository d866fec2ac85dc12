package signer

import (
	"slices"

	"qmesh/internal/base/lists"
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
		inTheWay := !s.Droppable(n.Judges(), n.Hash) || slices.ContainsFunc(n.IDs, s.TurnedDown) // its voters are bound until it is denied
		return s.recalled(n) || s.Record.Voted(n.Hash) || unwanted && inTheWay
	})
}

// recalled reports whether some admin has begun to call a motion off.
func (b *board) recalled(motion *chain.Node) bool {
	return slices.ContainsFunc(b.Motions(), func(n *chain.Node) bool { return n.Header.Recall && safety.Above(n.Header.Slot, motion.Header.Slot) })
}
