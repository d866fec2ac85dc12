package signer

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// A proposal to remove over hugeRemoval devices takes a tool seconds to check and to list.
const hugeRemoval = 10_000

// An Aside is a huge removal that waits, and that a tool has left out of its ledger so that a theft need not wait for it.
// The tool then signs as it would at a device that has not heard of that proposal, which is always safe.
type Aside struct {
	orders []chain.Order
	// entries propose it, or rest on one that does.
	entries []chain.Record
}

// SetAside returns a snapshot without the huge removals that wait. The Aside is nil if it has left nothing out.
func SetAside(b chain.Bundle) (chain.Bundle, *Aside) {
	huge := func(o chain.Order) bool { return len(o.Keys) > hugeRemoval }
	a := &Aside{orders: lists.Filter(b.Orders, huge)}
	if len(a.orders) == 0 || len(b.Seals)+len(b.Locks) > 0 {
		return b, nil
	}
	rest, gone := b, map[wire.Hash]bool{}
	rest.Records = nil
	for _, r := range b.Records { // parents come first
		body, err := r.Entry.Open()
		if err != nil {
			return b, nil
		}
		if !gone[r.Entry.Header.Parent] && !slices.ContainsFunc(body.Changes, func(c roster.Change) bool { return len(c.Remove) > hugeRemoval }) {
			rest.Records = append(rest.Records, r)
			continue
		}
		a.entries, gone[r.Entry.Header.Hash()] = append(a.entries, r), true
		for i := range body.Changes {
			gone[body.Changes[i].ID()] = true
		}
	}
	rest.Orders = slices.DeleteFunc(slices.Clone(b.Orders), huge)
	rest.Votes = lists.Filter(b.Votes, func(v chain.Vote) bool { return !gone[v.Entry] })
	rest.Tallies = lists.Filter(b.Tallies, func(t chain.Tally) bool { return !gone[t.Change] })
	return rest, a
}

// Concerns reports whether an admin needs the whole ledger all the same: because it has signed what is aside, or a quorum may have.
func (a *Aside) Concerns(admin wire.Key, authority *roster.Authority) bool {
	return slices.ContainsFunc(a.orders, func(o chain.Order) bool { return o.SignedBy(admin) || len(o.Sigs) >= authority.K }) ||
		slices.ContainsFunc(a.entries, func(r chain.Record) bool {
			return len(r.Votes) >= authority.K || slices.ContainsFunc(r.Votes, func(v chain.Vote) bool { return v.Admin == admin })
		})
}

// Bears reports whether what is aside could alter what an admin is told of a change. It cannot for the removal of a few
// ordinary members that it does not list, since no other device depends on those.
func (a *Aside) Bears(r *roster.Roster, c roster.Change) bool {
	return !c.OnlyRemoves() || len(c.Remove) > longList || slices.ContainsFunc(c.Remove, func(key wire.Key) bool {
		m, member := r.Member(key)
		if !member || r.Authority().IsVoucher(key) {
			return true
		}
		carries := len(m.Routes)+len(r.Phones(key)) > 0 || m.IsStandby()
		return carries || slices.ContainsFunc(a.orders, func(o chain.Order) bool { return slices.Contains(o.Keys, key) })
	})
}
