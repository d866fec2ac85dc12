package signer

import (
	"slices"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer/safety"
)

// StillBacked reports whether a quorum has rejected the item, and this admin must too before it can vote for what is behind (A4).
func (i Item) StillBacked() bool { return i.stillBacked }

// showStillBacked puts such items back among those that wait, once an approved change needs votes.
func (s *Session) showStillBacked(sit *Situation) {
	if !slices.ContainsFunc(sit.Waiting, func(item Item) bool { return item.NeedsOnlyVotes() || item.Seating }) {
		return
	}
	binds := func(n *chain.Node) bool {
		return safety.Above(n.Header.Slot, s.Base().Header.Slot) && !n.Header.Reseat && s.Record.Voted(n.Hash)
	}
	var abandoned []Item
	for _, item := range sit.Abandoned {
		h := s.held[item.id]
		holdsBack := func(n *chain.Node) bool { return binds(n) && s.rules.StandsBy(h.Change, h.id, &n.Header) }
		if h == nil || !slices.ContainsFunc(h.holders, holdsBack) {
			abandoned = append(abandoned, item)
			continue
		}
		a := s.Head.Roster.Authority()
		item.Needs, item.Signed = a.K, adminNames(a, s.Backers(h.Change, h.id))
		item.stillBacked, item.Approved, item.Next = true, true, rejecting(item.ID)
		item.say("A quorum has rejected it, but your vote may have saved it at a site that is cut off. You cannot vote for later changes until you take that back, or the others go ahead.")
		sit.Waiting = append(sit.Waiting, item)
	}
	sit.Abandoned = abandoned
}
