package safety

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// Changes that raced may together be too large for one entry. An opener then carries the first of them, and leaves the
// rest to the next entry (A4). It may leave only those that a quorum has signed, since every tool then lands them unasked.

// Full reports whether an entry has no room for some change that a quorum has signed, and that has yet to land.
func (v *View) Full(n *chain.Node) bool {
	return n != v.Head && v.overflow(v.Parent(n), n.Entry, n.IDs) != nil
}

// overflow returns the changes that a quorum has signed and that an entry leaves to its successors, if any of them does not fit it.
func (v *View) overflow(parent *chain.Node, e chain.Entry, ids []wire.Hash) (left []wire.Hash) {
	room := chain.MaxCargo - len(e.Body)
	if v.largest <= room {
		return nil
	}
	return v.leftFor(parent, ids, func(c *roster.Change, _ wire.Hash) bool { return len(wire.Encode(c)) > room })
}

// leftFor returns the changes that a quorum has signed and that a child of parent lacks, if one of them has a reason to wait.
func (v *View) leftFor(parent *chain.Node, ids []wire.Hash, waits func(*roster.Change, wire.Hash) bool) (left []wire.Hash) {
	taken, full := lists.Set(ids), false
	for _, n := range v.Nodes {
		for i, id := range n.IDs {
			c := &n.Changes[i]
			if !taken[id] && v.signedByQuorum(id) && v.Ledger.Fate(id, c.Base, parent.Hash) == chain.Absent && !Repeats(parent.Roster, c) {
				taken[id], left = true, append(left, id)
				full = full || waits(c, id)
			}
		}
	}
	if !full {
		return nil
	}
	return left
}

// deferred returns the overflow of an opener, or the saved changes that wait with a thaw's second step, less any change that something in the opener would overtake. A thaw's retirements may.
func (s *Signer) deferred(c *candidate) ([]wire.Hash, error) {
	left := s.overflow(c.parent, c.Entry, c.ids)
	if left == nil && len(c.Header.Convicts) > 0 {
		left = s.leftFor(c.parent, c.ids, func(change *roster.Change, id wire.Hash) bool { return s.awaitsItsStep(c, change, id) })
		left = lists.Filter(left, s.IsSaved)
	}
	if len(left) == 0 {
		return nil, nil
	}
	order, err := s.Ledger.CarryOrder(s.listed(c), slices.Concat(c.ids, left)...)
	if err != nil {
		return nil, err
	}
	last := -1
	for i, id := range c.ids {
		change, place := &c.Changes[i], slices.Index(order, id)
		switch {
		case len(lists.Among(change.DropAdmins, c.Header.Convicts)) > 0:
		case place < 0 && !s.signedByQuorum(id):
			return nil, nil
		default:
			last = max(last, place)
		}
	}
	return lists.Without(left, order[:last+1]), nil
}

// awaitsItsStep reports whether a thaw may leave a change of admins to a later entry, because it would be logged to no effect in this one.
func (s *Signer) awaitsItsStep(c *candidate, change *roster.Change, id wire.Hash) bool {
	if len(c.Header.Convicts) == 0 || !s.signedByQuorum(id) {
		return false
	}
	for i := range c.Changes {
		if c.Changes[i].TouchesAdmins() && chain.Crowded(c.parent.Roster, c.Changes[:i+1], *change) {
			return true
		}
	}
	return false
}
