package signer

import (
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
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
	voted := func(n *chain.Node, _ wire.Key) bool { return s.Record.Voted(n.Hash) }
	var abandoned []Item
	for _, item := range sit.Abandoned {
		h := s.held[item.id]
		if h == nil || !slices.Contains(s.heldBackBy(h, voted), s.rules.Self) {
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

// heldBackBy returns the admins who may not vote past a rejected change, given who voted for which entry.
func (b *board) heldBackBy(h *held, voted func(*chain.Node, wire.Key) bool) (admins []wire.Key) {
	for _, n := range h.holders {
		if safety.Above(n.Header.Slot, b.Base().Header.Slot) && !n.Header.Reseat {
			admins = append(admins, lists.Filter(b.StandingBy(h.Change, h.id, &n.Header), func(admin wire.Key) bool { return voted(n, admin) })...)
		}
	}
	return admins
}

// explainVoters says who can cast the votes that an item lacks.
func (b *board) explainVoters(item *Item, standing string) {
	a, who := b.Head.Roster.Authority(), "Any admin's"
	var exceptions []string
	for _, h := range b.order {
		if !b.disowned()[h.id] {
			continue
		}
		if admins := lists.Among(safety.AdminKeys(a), b.heldBackBy(h, (*chain.Node).Voted)); len(admins) > 0 {
			who = "Any other admin's"
			exceptions = append(exceptions, fmt.Sprintf("%s cannot vote without running '%s': a quorum has rejected that change, but their votes may have saved it at a site that is cut off. ",
				list(adminNames(a, admins)), rejecting(h.public.Short())))
		}
	}
	item.say("%s, and needs only votes for its place in the log. %s%s next command or agent casts one.",
		standing, strings.Join(exceptions[:min(len(exceptions), shownObstacles)], ""), who)
}
