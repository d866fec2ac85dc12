package signer

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// A quorum that changes the admins has also decided that the former quorum is to lose its power, as soon as every
// site knows its successor. So an agent approves that closing unasked, once its own roll call has shown that the time has come.

// Closing returns the item that ends the former quorums' power, if an agent is to approve it after a roll call.
// It leaves the matter to people once any admin has rejected a closing, and while the admins are still changing.
// It proposes none while another change is queued. The tool adds the closing to any new change, once it is due.
func (s *Session) Closing() (Item, bool) {
	if !s.approvesAsAgent() || FormerPower(s.Ledger) == "" || s.interrupted() || s.IsAdmin() != nil {
		return Item{}, false
	}
	sit := s.Survey()
	changesAdmins := func(item Item) bool { return new(item.Change()).TouchesAdmins() && (item.Settled() || item.Seating) }
	if slices.ContainsFunc(sit.Waiting, changesAdmins) {
		return Item{}, false
	}
	for _, item := range slices.Concat(sit.Waiting, sit.Abandoned) {
		closes := Intent(item.Change()) == Intent(roster.Change{Close: true})
		open := len(item.Against) == 0 && !item.Approved && !item.Rejected && !item.Settled()
		if closes && (open || !s.spent(item)) {
			return item, open
		}
	}
	if slices.ContainsFunc(sit.Waiting, func(item Item) bool { return item.Stage != Displaced || item.Settled() }) {
		return Item{}, false
	}
	return s.draftClosing()
}

// draftClosing returns the same change to every agent, so that those who race propose one entry.
func (s *Session) draftClosing() (Item, bool) {
	c := roster.Change{Base: s.Head.AdminsEntry().Position, Close: true}
	if s.Ledger.Fate(c.ID(), c.Base, s.Head.Hash) != chain.Absent {
		c.Base = s.Head.Header.Position
	}
	rejected := s.Record.Rejects(c.ID()) || len(s.Rejecters(&c, c.ID())) > 0
	return newItem(s.Head.Roster, false, name(&c, c.ID())), !rejected && s.Head.Roster.CheckFormat(&c) == nil
}

// byAgents reports whether an item is an undecided closing that draftClosing made.
func (i Item) byAgents() bool {
	c := i.Change()
	return c.Close && c.ID() == (&roster.Change{Base: c.Base, Close: true}).ID() && !i.Settled()
}

// OpenClosing returns the agents' closing, if this key has approved it and no quorum has. Too few admins may have agents.
func (s *Session) OpenClosing() (Item, bool) {
	own := lists.Filter(s.Survey().Waiting, func(item Item) bool { return item.byAgents() && item.Approved })
	if len(own) == 0 {
		return Item{}, false
	}
	return own[0], true
}

// closingsWithin returns the agents' closings that do no more than some items do. Approving
// the items approves those too, or they would wait behind a closing that they hold themselves.
func (s *Session) closingsWithin(items []Item) []Item {
	closers := lists.Filter(items, func(item Item) bool { return item.Change().Close && !item.byAgents() })
	if len(closers) == 0 {
		return nil
	}
	return lists.Filter(s.Survey().Waiting, func(closing Item) bool {
		covers := func(item Item) bool { return item.Change().Base >= closing.Change().Base }
		named := slices.ContainsFunc(items, func(item Item) bool { return item.id == closing.id })
		open := !named && !closing.Approved && !closing.Rejected
		return closing.byAgents() && open && slices.ContainsFunc(closers, covers)
	})
}
