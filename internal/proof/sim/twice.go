package sim

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer/safety"
)

// Once an admin has signed twice, two quorums need share no honest admin, and rival chains can both be saved.
// This file names the pairs of changes that no rule can then order. The check of order excuses only those.

// A saving is a change, an entry that holds it, and its place in the accepted log.
type saving struct {
	in     *entry
	change wire.Hash
	landed place
}

// unorderable says why no rule could have logged first ahead of second, or is "".
func (o *oracle) unorderable(first, second saving) string {
	together := first.landed.position == second.landed.position
	switch {
	case !o.suspects():
	case !together && o.chain[second.landed.position].Header.Slot.Term <= first.in.Header.Slot.Term:
		return "the vouchers sealed a rival chain"
	case !together && o.passedUnawares(first):
		return "only a double-signer knew of both sides"
	case together && o.savedAhead(second.change, first.change):
		return "another saved chain has the other order"
	case together && o.savedOnlyElsewhere(second):
		return "no signer knew that the chain was saved"
	}
	return ""
}

// passedUnawares reports whether the entry that took a saved change's place owes that to a double-signer: it is a rival
// in the same term, or an opener that none of the change's honest voters signed, or that has a false denial of it.
func (o *oracle) passedUnawares(s saving) bool {
	i := slices.IndexFunc(o.chain, func(e *entry) bool { return !safety.Above(s.in.Header.Slot, e.Header.Slot) })
	if i < 0 {
		return false
	}
	passer := o.chain[i]
	if passer.Header.Slot.Term == s.in.Header.Slot.Term {
		return true
	}
	if slices.ContainsFunc(lists.Among(passer.deniers[s.change], s.in.voters), o.suspect) {
		return true
	}
	return lists.Every(lists.Among(passer.voters, s.in.voters), o.suspect)
}

// savedAhead reports whether a change was saved in a lower term than another ever was, or saved chains together put it ahead of that.
func (o *oracle) savedAhead(change, other wire.Hash) bool {
	lower := func(e *entry) bool {
		return lists.Every(o.savers(other), func(rival *entry) bool { return e.Header.Slot.Term < rival.Header.Slot.Term })
	}
	ahead := []wire.Hash{other}
	for i := 0; i < len(ahead); i++ {
		for _, e := range o.savers(ahead[i]) {
			ahead = append(ahead, lists.Without(e.IDs[:slices.Index(e.IDs, ahead[i])], ahead)...)
			for e = e.parent; !o.accepted(e); e = e.parent {
				ahead = append(ahead, lists.Without(e.IDs, ahead)...)
			}
		}
	}
	return slices.Contains(ahead, change) || slices.ContainsFunc(o.savers(change), lower)
}

// savedOnlyElsewhere reports whether the admins who logged a change knew it to be saved, and only in other entries.
func (o *oracle) savedOnlyElsewhere(s saving) bool {
	seen := o.chain[s.landed.position].seenSaved
	return !slices.Contains(seen, s.in.Hash) && slices.ContainsFunc(o.savers(s.change), func(e *entry) bool { return slices.Contains(seen, e.Hash) })
}

// savers returns the saved entries that hold a change and were not accepted.
func (o *oracle) savers(change wire.Hash) []*entry {
	return filter(o.order, func(e *entry) bool { return e.saved && !o.accepted(e) && slices.Contains(e.IDs, change) })
}

// noteSeenSaved follows a sitting at a ledger, by an admin who had voted up to a slot.
func (o *oracle) noteSeenSaved(l *chain.Ledger, signed chain.Bundle, top chain.Slot) {
	for _, r := range signed.Records {
		if h := &r.Entry.Header; h.Opener() && safety.Above(h.Slot, top) {
			opener := o.entries[h.Hash()]
			for _, n := range lists.Filter(l.Nodes(), func(n *chain.Node) bool { return n.Saved }) {
				opener.seenSaved = append(opener.seenSaved, n.Hash)
			}
		}
	}
}

func (o *oracle) suspect(key wire.Key) bool {
	return slices.ContainsFunc(o.w.admins, func(a *admin) bool { return a.suspect && a.key() == key })
}
