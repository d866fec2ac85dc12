package signer

import (
	"errors"
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/lists"
	"qmesh/internal/signer/safety"
	"qmesh/internal/wire"
)

// An admin who cannot sign an entry signs behind it, and waits for the others to save it. Passing
// it over takes a new term, in which everything that waits must be signed again. This file says when that is worth it.

// awaits reports whether this admin leaves a candidate that it does not back to the others.
func (s *Session) awaits(n *chain.Node, o Options) bool {
	h := &n.Header
	if s.Frozen || len(n.IDs) == 0 || h.Slot.Term > s.rules.MaxTerm() || !s.Ledger.Accepted(h.Admins) {
		return false
	}
	if len(s.Line(n)) > 1 {
		// What is ahead of it keeps its chance. A hopeless entry at the end gets a rival, which costs nothing.
		return s.followed(n) || !s.hopeless(n)
	}
	queue := lists.Filter(s.Nodes, func(m *chain.Node) bool { return s.Line(m) != nil && s.Line(m)[0] == n })
	passes := s.insistsOn(queue, o) || s.obstructs(queue) && s.couldCarry(queue)
	return !passes
}

func (b *board) followed(n *chain.Node) bool { return b.parents[n.Hash] }

// hopeless reports whether a candidate cannot be saved, or more admins are against it than for it.
func (s *Session) hopeless(n *chain.Node) bool { return !s.viable(n) || s.outvoted(n) }

func (b *board) outvoted(n *chain.Node) bool { return len(b.opponents(n)) > len(n.Backers()) }

// obstructs reports whether the first entry of a queue is in the way of what this admin wants.
func (s *Session) obstructs(queue []*chain.Node) bool {
	n := queue[0]
	unapproved := s.unapproved(n)
	rejected := slices.ContainsFunc(unapproved, s.rejects)
	switch {
	case s.hopeless(n):
		return true
	case len(unapproved) == 0:
		// The others may save it without this admin, unless it is one that no tool would sign.
		err := s.rules.Check(n.Entry)
		shutOut := errors.Is(err, safety.ErrNotUpward) || errors.Is(err, safety.ErrUnaccounted)
		return !shutOut || len(queue) == 1
	case (len(unapproved) < len(n.IDs) || slices.ContainsFunc(n.Removes, s.rules.Doomed)) && (rejected || s.lone(n)):
		return true
	}
	disputed := rejected || len(s.opponents(n)) > 0
	return disputed && slices.ContainsFunc(queue, s.holdsDecided)
}

// lone reports whether only its proposer has signed an entry, and it is not an
// opener whose changes this admin can still sign where they stood before.
func (s *Session) lone(n *chain.Node) bool {
	carried := func(id wire.Hash) bool { return len(s.held[id].holders) > 1 }
	return len(n.Votes) == 1 && (!n.Header.Opener() || !slices.ContainsFunc(lists.Without(n.IDs, s.unapproved(n)), carried))
}

// couldCarry reports whether this admin could open a term past a queue's first entry, and drop nothing
// else that the others may want. If not, it leaves that to an admin who has approved more.
func (s *Session) couldCarry(queue []*chain.Node) bool {
	if first := queue[0]; len(first.IDs) == 1 || s.lone(first) {
		queue = queue[1:]
	}
	unwanted := func(id wire.Hash) bool { return s.rejects(id) || len(s.Rejecters(s.held[id].Change, id)) > 0 }
	return lists.Every(queue, func(n *chain.Node) bool { return lists.Every(s.unapproved(n), unwanted) })
}

// insistsOn reports whether something in a queue is to go ahead of its first entry, whatever that costs.
// An owner says so by approving it again, once it lacks nothing else. An agent waits until a quorum has skipped the entry.
func (s *Session) insistsOn(queue []*chain.Node, o Options) bool {
	first := queue[0]
	repeated := func(id wire.Hash) bool { return slices.Contains(s.repeated, s.held[id].public) }
	for _, n := range queue {
		ready := n.IDs
		if n != first {
			ready = lists.Filter(n.IDs, s.Decided)
		}
		// A removal that is asked for may stand there as part of another change.
		ordered := lists.Filter(n.Removes, s.Ledger.Barred)
		removes := func(c *named) bool {
			return slices.Contains(s.repeated, c.public) && len(lists.Among(c.Remove, ordered)) > 0
		}
		if slices.ContainsFunc(ready, repeated) || len(ordered) > 0 && slices.ContainsFunc(s.approvals, removes) {
			return true
		}
	}
	skips := func(n *chain.Node) bool {
		deniers := lists.Without(n.Backers(), safety.Voters(first))
		return s.holdsDecided(n) && (n == first || len(deniers) > len(first.Judges().Admins)-first.Needs())
	}
	return o.Unattended && (len(s.unapproved(first)) == 0 || slices.ContainsFunc(queue, skips))
}

// holdsDecided reports whether a quorum has signed something that an entry does.
func (b *board) holdsDecided(n *chain.Node) bool {
	return slices.ContainsFunc(n.IDs, b.Decided) || slices.ContainsFunc(n.Removes, b.Ledger.Barred)
}

// unapproved returns the changes in an entry that this admin may not sign, and that nothing in it undoes.
func (s *Session) unapproved(n *chain.Node) []wire.Hash {
	return lists.Filter(n.IDs, func(id wire.Hash) bool { return !s.rules.Allowed(s.held[id].Change, id) && !s.undoneIn(n, s.held[id]) })
}

func (s *Session) rejects(id wire.Hash) bool { return s.Record.Rejects(s.held[id].public) }

// leavesToAnother reports whether a term that this admin opened would drop part of a line which others
// may want, so that it is better opened by one who has approved more.
func (s *Session) leavesToAnother(line []*chain.Node, o Options) bool {
	urged := o.Unattended || len(s.repeated) > 0
	return len(line) > 0 && !urged && !s.couldCarry(line)
}
