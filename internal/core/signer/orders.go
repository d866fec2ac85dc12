package signer

import (
	"cmp"
	"maps"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer/safety"
)

// signOrders signs the withdrawals and the orders of the approved removals, which wait for no entry.
func (s *Session) signOrders() error {
	err := s.rules.SignOrders(s.rules.Retiring() && s.wantsReseat())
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

// KeepsReason reports whether a removal that the owner has signed has a reason that only its record holds. An order of format 3 carries none.
func (s *Session) KeepsReason(item Item) bool {
	c := item.Change()
	carried := slices.ContainsFunc(s.order, func(h *held) bool { return h.public == item.id })
	carried = carried || s.Record.Authority != nil
	return c.Reason != "" && !carried && slices.ContainsFunc(c.Remove, func(key wire.Key) bool { return !safety.Removed(s.Head.Roster, key) })
}

// maxHandover bounds the keys that an entry hands over for admins other than its proposer.
const maxHandover = 4096

// handOver names the removals that were handed over before, and those that the entry's voters have signed, so that they can all vote for it.
// It takes those with the fewest first: one who signs thousands only keeps itself from voting.
func (s *Session) handOver(parent *chain.Node, p *chain.Proposal) {
	p.Handover, p.Signed = append(s.rules.SignedRemovals(), parent.HandedOver()...), nil
	orders, size := s.Ledger.Orders(), map[wire.Key]int{}
	for _, o := range orders {
		for _, sig := range o.Sigs {
			size[sig.Admin] += len(o.Keys)
		}
	}
	delete(size, s.rules.Self)
	bySize := func(a, b wire.Key) int { return cmp.Or(cmp.Compare(size[a], size[b]), a.Compare(b)) }
	named, room := map[wire.Key]bool{s.rules.Self: true}, maxHandover
	for _, admin := range slices.SortedFunc(maps.Keys(size), bySize) {
		room -= size[admin]
		named[admin] = room >= 0
	}
	for _, o := range orders {
		if o.Sigs = lists.Filter(o.Sigs, func(sig chain.Signature) bool { return named[sig.Admin] }); len(o.Sigs) > 0 {
			p.Handover, p.Signed = append(p.Handover, o.Keys...), append(p.Signed, o)
		}
	}
}
