package signer

import (
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// Restores can lose every copy of an accepted entry. Nobody can then tell whether a change from before it has landed, and logging
// that twice could bring back access which was taken away since. So such a change is untraced: no key signs it, and it is shown
// until the membership has its effect. If it is in the way, each of its voters must say that an opener may leave it out (A4).

// untraced reports whether a change may have landed before the history in hand begins. The membership shows that of a removal.
func (b *board) untraced(c *roster.Change, id wire.Hash) bool {
	return !c.OnlyRemoves() && b.Ledger.Fate(id, c.Base, b.Head.Hash) == chain.Unknown
}

// Untraced returns the changes of unknown fate that this admin's next opener must pass. Only its record may hold one.
func (s *Session) Untraced() (items []Item) {
	seen := map[wire.Hash]bool{}
	for _, e := range s.superseded(s.Base(), s.Floor(s.Base())) {
		changes, ids, _ := s.Contents(e) // which was opened before it was held
		for i, id := range ids {
			if c := &changes[i]; !seen[id] && s.untraced(c, id) {
				seen[id], items = true, append(items, newItem(s.Tip.Roster, false, s.names.of(c, id)))
			}
		}
	}
	return items
}

// LeaveOut gives the owner's word, for this sitting, that later changes may go ahead of some untraced ones. No unattended signer may call it.
func (s *Session) LeaveOut(items ...Item) {
	for _, item := range items {
		s.rules.LeaveOut(item.id)
	}
	s.forgetAdvice()
}

// untracedNotes tells of each untraced change that is in the way, or that a quorum has signed and the membership does not show.
func (b *board) untracedNotes() (notes []string) {
	for _, h := range b.order {
		if !b.untraced(h.Change, h.id) || h.IsCancellation() {
			continue
		}
		if b.mayBeLost(h) {
			notes = append(notes, fmt.Sprintf("WARNING: a quorum signed change %s, and this device lacks the old entries that show whether it landed: %s. "+
				"If a voucher says the same and the change is still wanted, propose it afresh.", h.id.Short(), newItem(b.Head.Roster, false, h.named).Summary))
		}
		if b.inTheWay(h) && b.settled(h.named) {
			notes = append(notes, fmt.Sprintf("Change %s is older than this device's history, so no entry can carry it. "+
				"If no voucher has that history, each admin adds '--leave-out %[1]s' to their next command.", h.id.Short()))
		}
	}
	return notes
}

// mayBeLost reports whether a quorum has signed an untraced change that no seal can bring in, and the membership lacks its effect.
func (b *board) mayBeLost(h *held) bool {
	quorate := func(n *chain.Node) bool { return !n.Void && !n.Header.Reseat && n.Quorate() }
	if !b.settled(h.named) && !slices.ContainsFunc(h.holders, quorate) || b.Ledger.Fate(h.id, h.Base, b.Base().Hash) == chain.Landed {
		return false
	}
	c := *b.Head.Roster.Meant(h.Change)
	c.Secret = nil
	return !changesNothing(b.Head.Roster, c) || failsForNow(b.Head.Roster, c)
}
