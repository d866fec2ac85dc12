package signer

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/challenge"
	"qmesh/internal/core/signer/safety"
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

// OwesApproval reports whether any signing would also sign an approval that the owner has given an item before.
func (s *Session) OwesApproval(item Item) bool { return s.rules.OwesApproval(item.id) }

// Behind reports whether this admin has seen a newer accepted entry than the device holds.
func (s *Session) Behind() bool { return s.rules.Behind() }

// Testify returns what the record can tell a restored voucher. mayBeOld is that of Options.
func (s *Session) Testify(mayBeOld bool) challenge.Testimony {
	r := s.rules.Record
	t := challenge.Testimony{Seen: r.Seen, Recovered: mayBeOld || r.Recovered()}
	ballots := lists.Filter(r.Votes, func(b safety.Ballot) bool { return !s.rules.OnlyNoticed(b.Vote.Entry) })
	for _, e := range r.Doubted {
		ballots = append(ballots, safety.Ballot{Entry: e, Vote: chain.Vote{Entry: e.Header.Hash()}})
	}
	for _, b := range ballots {
		if s.rules.Passes(s.Head, b) {
			t.Voted = append(t.Voted, challenge.Vote{Slot: b.Entry.Header.Slot, Entry: b.Vote.Entry})
		}
	}
	return t
}
