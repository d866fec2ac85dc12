package signer

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// Undelivered returns the signatures that the record holds and the device's ledger lacked. The session counts them as given.
func (s *Session) Undelivered() chain.Bundle { return s.rules.Unsent() }

// UndeliveredItems returns the items that those are on. Any signing hands them over, so the owner must be told first.
func (s *Session) UndeliveredItems() []Item {
	unsent, ids, keys := s.Undelivered(), map[wire.Hash]bool{}, map[wire.Key]bool{}
	for _, r := range unsent.Records {
		if n := s.Ledger.Node(r.Entry.Header.Hash()); n != nil && n != s.Head {
			for i := range n.Changes {
				ids[ID(&n.Changes[i])] = true
			}
		}
	}
	for _, t := range unsent.Tallies {
		ids[t.Change] = true
	}
	for _, o := range unsent.Orders {
		for _, key := range o.Keys {
			keys[key] = true
		}
	}
	return lists.Filter(s.Survey().Waiting, func(item Item) bool {
		c := item.Change()
		ordered := c.OnlyRemoves() && slices.ContainsFunc(c.Remove, func(key wire.Key) bool { return keys[key] })
		return item.Approved && (ids[item.id] || ordered)
	})
}

// Behind reports whether this admin has seen a newer accepted entry than the device holds.
func (s *Session) Behind() bool { return s.rules.Behind() }

// OpenVotes returns the entries that this admin has voted for and that may follow the device's head, with those taken back.
func (s *Session) OpenVotes() (entries []wire.Hash) {
	for _, b := range s.rules.Record.Votes {
		if s.rules.Passes(s.Head, b) {
			entries = append(entries, b.Vote.Entry)
		}
	}
	return entries
}
