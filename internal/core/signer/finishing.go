package signer

import (
	"slices"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// A quorum that changes the admins has also decided that the former quorum is to lose its power, as soon as every
// site knows its successor. So an agent approves that closing unasked, once its own roll call has shown that the time has come.

// Closing returns the item that ends the former quorums' power, if an agent is to approve it after a roll call.
// It leaves the matter to people once any admin has rejected a closing, and while the admins are still changing.
// It proposes none while another change is queued. The tool adds the closing to any new change, once it is due.
func (s *Session) Closing() (Item, bool) {
	if !s.sparing || !s.hasApprovals() || FormerPower(s.Ledger) == "" || s.interrupted() || s.IsAdmin() != nil {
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
