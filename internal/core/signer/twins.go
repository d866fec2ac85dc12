package signer

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// An opener omits a removal whose work another does. But a change that was queued behind the omitted one may
// rest on it, and the two may be saved out of sight. So of several proposals, it carries the one that keeps their order.

// withLeadingRemovals replaces a removal among some changes by an earlier proposal of it that a change is queued behind.
// It leaves alone those that share a key, since one that is moved ahead could make the other a repeat, which no entry may hold.
func (s *Session) withLeadingRemovals(changes []*named) []*named {
	changes = slices.Clone(changes)
	for _, lead := range s.leadingRemovals() {
		sharing := lists.Filter(changes, func(c *named) bool { return len(lists.Among(c.Remove, lead.Remove)) > 0 })
		if len(sharing) != 1 || sharing[0].public != lead.public {
			continue
		}
		twin := sharing[0]
		inTime := s.IsSaved(twin.id) || twin.Made > 0 && twin.Made < lead.Made
		if !inTime && s.rules.Allowed(lead.Change, lead.id) && !s.wasFalseAlarm(lead.Change, lead.id) {
			changes[slices.Index(changes, twin)] = lead
		}
	}
	return changes
}

// leadingRemovals returns the removals that are not in the base's chain, and that another kind of change is queued behind.
func (s *Session) leadingRemovals() (leading []*named) {
	base, followed := s.Base(), map[wire.Hash]bool{}
	lastFirst := func(a, b *chain.Node) int { return b.Header.Slot.Compare(a.Header.Slot) }
	for _, n := range slices.SortedStableFunc(slices.Values(s.Nodes), lastFirst) {
		if n.Header.Reseat || s.Void(&n.Header) || n.Header.Slot.Compare(base.Header.Slot) <= 0 {
			continue
		}
		for _, id := range slices.Backward(n.IDs) {
			if h := s.held[id]; !h.removal {
				followed[n.Hash] = true
			} else if followed[n.Hash] && s.Ledger.Fate(id, h.Base, base.Hash) == chain.Absent {
				leading = append(leading, h.named)
			}
		}
		if followed[n.Hash] {
			followed[n.Header.Parent] = true
		}
	}
	return leading
}
