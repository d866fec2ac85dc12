package signer

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/chain"
)

// signOrders signs the withdrawals and the orders of the approved removals, which wait for no entry.
func (s *Session) signOrders() error {
	err := s.rules.SignOrders()
	if s.View != s.rules.View {
		s.look()
	}
	return err
}

// Reject takes back the owner's approval, or withholds it. Sign then signs the withdrawal.
func (s *Session) Reject(item Item) {
	changes := slices.Clip(item.changes)
	for _, h := range s.order { // several proposals of one removal share its id
		if h.removal && h.public == item.id {
			changes = append(changes, *h.Change)
		}
	}
	if item.Reseat {
		s.rejected = append(s.rejected, item.id)
	}
	s.rules.Reject(item.id, changes...)
	s.look()
}

// TookEffect reports whether a quorum has signed an item by now, so that it is in force or will be.
func (s *Session) TookEffect(item Item) bool {
	c := item.Change()
	switch id := c.ID(); {
	case item.pardon:
		saved := func(n *chain.Node) bool { return n.Saved && slices.Contains(s.Ledger.Pardons(n), item.id) }
		accepted := !slices.Contains(s.Ledger.Convicted(), item.convict) && s.Head.Roster.Authority().IsAdmin(item.convict)
		return accepted || slices.ContainsFunc(s.Nodes, saved)
	case item.Reseat: // a recall has its own rounds
		return false
	case c.OnlyRemoves():
		return lists.Every(c.Remove, s.Ledger.Barred)
	case s.Ledger.Fate(id, c.Base, s.Head.Hash) == chain.Landed:
		return !s.Ledger.Cancelled(&c)
	default:
		return s.Decided(id) || s.IsSaved(id) && !s.Cancelled(&c, id)
	}
}

// IDs returns what the other admins are to approve, once this one has signed an item. That is its id, unless it is
// a removal that no entry holds and whose keys were signed apart. Then only the parts have ids at other desks.
func (s *Session) IDs(item Item) (ids []string) {
	c := item.Change()
	if !c.OnlyRemoves() || slices.ContainsFunc(s.order, func(h *held) bool { return h.public == item.id }) {
		return []string{item.ID}
	}
	for _, o := range s.Ledger.Orders() {
		if id := chain.RemovalID(o.Keys); id == item.id {
			return []string{item.ID}
		} else if o.SignedBy(s.rules.Self) && len(lists.Without(o.Keys, c.Remove)) == 0 {
			ids = append(ids, id.Short())
		}
	}
	if ids == nil { // it is in the log
		return []string{item.ID}
	}
	return ids
}
