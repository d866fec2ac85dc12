package signer

import (
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/roster"
)

// stepRecall frees the voters of motions that this admin does not want. Denials add
// up across recalls, so it signs any that it can, and otherwise makes its own.
func (s *Session) stepRecall(o Options, r *Result) (handled bool, err error) {
	owed := s.toRecall()
	if len(owed) == 0 {
		return false, nil
	}
	// The admins after a motion judge its confirmation, and any newcomers can vote only there.
	parent := s.tip
	if i := slices.IndexFunc(owed, func(m *chain.Node) bool {
		return s.undenied(s.confirmation(m)) && !m.Roster.Authority().SameAdmins(s.tip.Roster.Authority())
	}); i >= 0 {
		parent, owed = owed[i], owed[i:i+1]
	}
	for _, n := range s.motions() {
		names := func(m *chain.Node) bool { return slices.Contains(n.Header.Drops, m.Hash) || n.Header.Parent == m.Hash }
		if n.Header.Recall && n.Judges().SameAdmins(parent.Roster.Authority()) && every(owed, names) && s.refusal(n) == nil {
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
	return n.Judges().IsAdmin(s.self) && !s.Record.voted(n.Hash) && !slices.Contains(s.deniers(n), s.self)
}

// toRecall returns the motions that this admin has yet to deny, of those that
// others are recalling, or that it does not want and that stand in its way.
func (s *Session) toRecall() []*chain.Node {
	return filter(s.motions(), func(n *chain.Node) bool {
		if n.Header.Slot.Term >= s.maxTerm() {
			return false // no recall could be above it (A1)
		}
		due := s.undenied(s.confirmation(n)) || s.undenied(n) && s.tip.Roster.Authority().IsAdmin(s.self)
		if due = due || s.Record.voted(n.Hash) && !s.recalled(n) && !s.Record.voted(s.confirmation(n).Hash); !due || s.behind() || !s.stands(n, s.tip) {
			return false
		}
		unwanted := s.keepsVouchers(n.Roster) || slices.ContainsFunc(s.publicIDs(n), s.Record.rejected)
		return s.recalled(n) || s.Record.voted(n.Hash) || unwanted && !s.droppable(n.Judges(), n.Hash)
	})
}

// recalled reports whether some admin has begun to call a motion off.
func (b *board) recalled(motion *chain.Node) bool {
	return slices.ContainsFunc(b.motions(), func(n *chain.Node) bool { return n.Header.Recall && above(n.Header.Slot, motion.Header.Slot) })
}

// leftOver reports whether a motion that keeps the vouchers has been confirmed by
// some. It was made to finish a reseat that then got through without it. It may be
// too late for a recall, so it is finished too.
func (b *board) leftOver() bool {
	return slices.ContainsFunc(b.idleMotions(), func(n *chain.Node) bool { return b.l.Carried(n) && len(b.confirmation(n).Votes) > 0 })
}

// idleMotions returns those that would keep the vouchers, and still bind their voters.
func (b *board) idleMotions() []*chain.Node {
	return filter(b.motions(), func(n *chain.Node) bool { return b.keepsVouchers(n.Roster) && b.stands(n, b.tip) })
}

func (b *board) keepsVouchers(r *roster.Roster) bool {
	return r.Authority().SameVouchers(b.tip.Roster.Authority())
}
