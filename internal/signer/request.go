package signer

import (
	"maps"
	"slices"
	"sync"

	"qmesh/internal/chain"
	"qmesh/internal/lists"
	"qmesh/internal/roster"
	"qmesh/internal/signer/safety"
	"qmesh/internal/wire"
)

// A request is what the owner has asked for in one sitting, as against approvals that stand from before.
type request struct {
	fresh    []wire.Hash // made in this sitting
	approved []wire.Hash // approved for the first time, the fresh ones among them, by the ids that admins know
	repeated []wire.Hash // approved again, likewise
}

// asks reports whether the sitting is about a change. Approving all that waits is about what is new, if anything is.
func (r *request) asks(id wire.Hash) bool {
	return slices.Contains(r.approved, id) || len(r.approved) == 0 && slices.Contains(r.repeated, id)
}

// standing reports whether only an approval from before makes this admin want a change.
func (s *Session) standing(c *named) bool {
	ordered := c.removal && lists.Every(c.Remove, s.Ledger.Barred)
	return !s.IsSaved(c.id) && !s.Decided(c.id) && !ordered && !s.asks(c.public) && s.rules.Allowed(c.Change, c.id)
}

// contested reports whether more admins have rejected a change than are known to want it, this one among them.
func (s *Session) contested(c *named) bool {
	against, wanting := s.Rejecters(c.Change, c.id), map[wire.Key]bool{s.rules.Self: true}
	for i := 0; len(against) > 0 && s.held[c.id] != nil && i < len(s.held[c.id].holders); i++ {
		maps.Copy(wanting, lists.Set(lists.Without(safety.Voters(s.held[c.id].holders[i]), against)))
	}
	return len(against) > len(wanting)
}

// due is wanted, less the contested changes that the owner has not just asked for.
// Proposing one again would put it in the way again.
func (s *Session) due(after *chain.Node) (changes []*named, ordered []wire.Key) {
	changes, ordered = s.wanted(after)
	return s.consented(after, lists.Filter(changes, func(c *named) bool { return !s.standing(c) || !s.contested(c) })), ordered
}

// consented leaves out each change that was there only to be undone, if nothing is left among the others that undoes it.
func (s *Session) consented(after *chain.Node, changes []*named) []*named {
	all := sync.OnceValue(func() []roster.Change { return plain(changes) })
	return lists.Filter(changes, func(c *named) bool {
		return s.rules.Allowed(c.Change, c.id) || s.rules.Undone(c.Change, all(), after.Roster)
	})
}

// pressing reports whether a change that a line lacks is worth a new term. One that has
// lost its place waits until the queue is empty, or until the owner asks for it.
func (s *Session) pressing(c *named) bool {
	rival := s.held[c.id] != nil && slices.ContainsFunc(s.held[c.id].holders, func(n *chain.Node) bool {
		return s.Line(n) != nil && !s.passedOver(c.id)
	})
	return c.removal || rival || !s.standing(c) || slices.Contains(s.repeated, c.public)
}

// passedOver reports whether an opener that could be saved drops a change.
func (b *board) passedOver(id wire.Hash) bool {
	return slices.ContainsFunc(b.Nodes, func(n *chain.Node) bool {
		return slices.Contains(n.Header.Drops, id) && b.Line(n) != nil && b.viable(n)
	})
}
