package signer

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// move proposes a motion or a recall. It lists and names everything, so that any admin can sign it.
func (s *Session) move(parent *chain.Node, recall bool) error {
	p := chain.Proposal{Parent: parent.Hash, Term: max(s.Record.Top().Term, s.Bar.Term) + 1, Reseat: true, Recall: recall}
	saved := s.LastSaved(parent)
	for _, e := range s.superseded(saved, saved) {
		_, ids, err := s.Contents(e)
		if err != nil {
			return err
		}
		p.Lists, p.Omit, p.Term = append(p.Lists, e), append(p.Omit, ids...), max(p.Term, e.Header.Slot.Term+1)
	}
	for _, n := range s.Nodes {
		if n.Roster == nil || s.Extends(parent, n) {
			continue
		}
		// Denying a confirmation is not enough if other admins judge it.
		if recall || !n.Header.Motion() || !n.Roster.Authority().SameAdmins(s.Head.Roster.Authority()) {
			p.Drops = append(p.Drops, n.Hash)
		}
	}
	for _, b := range s.Record.Votes {
		if s.rules.Passes(parent, b) && !b.Entry.Header.Motion() {
			p.Drops = append(p.Drops, b.Vote.Entry)
		}
	}
	if recall {
		e, err := s.Ledger.Draft(p)
		if err != nil {
			return err
		}
		return s.vote(e)
	}
	for _, c := range s.allowed(s.motionChanges(parent)) {
		p.Changes, p.Omit = append(p.Changes, *c.Change), lists.Without(p.Omit, []wire.Hash{c.id})
	}
	return s.propose(parent, p)
}

// motionChanges returns what a motion after parent holds: the reseats that the owner
// approved, and what must not land behind them. Other changes go into later entries.
func (s *Session) motionChanges(parent *chain.Node) []*named {
	changes := s.wanted(parent)
	stranded := func(h *held) bool {
		return h != nil && slices.ContainsFunc(h.holders, func(n *chain.Node) bool { return n.Roster == nil && !n.Header.Reseat })
	}
	var owed []wire.Hash
	for _, b := range s.Record.Votes {
		if _, ids, _ := s.Contents(b.Entry); s.Ledger.Node(b.Vote.Entry) == nil && !b.Entry.Header.Reseat {
			owed = append(owed, ids...)
		}
	}
	return lists.Filter(changes, func(c *named) bool {
		ordered := c.removal && s.settled(c)
		return s.rules.Reseats(c.id) || ordered || slices.Contains(owed, c.id) || stranded(s.held[c.id])
	})
}
