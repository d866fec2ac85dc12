package replica

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// lodge sends the signatures against the keys that an import has signed for straight to M
// vouchers besides the feed, unless they are a quorum already. Otherwise a feed that
// withholds could keep them from meeting the others until the next digest.
func (r *Replica) lodge(fresh chain.Bundle) {
	p, keys := packer{budget: directBudget}, slices.DeleteFunc(r.signedAgainst(fresh), r.isBarred)
	if r.v.around != nil {
		r.lodged.add(r.now.Boot, keys)
	}
	for _, o := range r.ledger.OrdersFor(keys...) {
		pack(&p, &p.Orders, o)
	}
	if p.Empty() {
		return
	}
	// A signature that outran its entry would be passed on alone, and an admin who approved
	// it before the entry came would propose a rival.
	for _, record := range fresh.Records {
		pack(&p, &p.Records, record)
	}
	for _, v := range fresh.Votes {
		pack(&p, &p.Votes, v)
	}
	for _, date := range lists.Filter(fresh.Withdrawals, r.ledger.Idle) {
		pack(&p, &p.Withdrawals, date)
	}
	body, roster := r.pushMessage(p.Bundle).whole, r.ledger.Roster()
	others := slices.DeleteFunc(roster.Anchors(r.self), func(key wire.Key) bool { return key == r.feed || r.isBarred(key) })
	for _, key := range others[:min(len(others), roster.Authority().M())] {
		r.sendDirect(key, body)
	}
}

// signedAgainst returns the keys whose removal some objects sign for.
func (r *Replica) signedAgainst(fresh chain.Bundle) []wire.Key {
	var keys []wire.Key
	for _, o := range fresh.Orders {
		keys = append(keys, o.Keys...)
	}
	votes := slices.Clone(fresh.Votes)
	for _, record := range fresh.Records {
		votes = append(votes, record.Votes...)
	}
	seen := map[wire.Hash]bool{}
	for _, v := range votes {
		if n := r.ledger.Node(v.Entry); n != nil && !seen[v.Entry] {
			keys, seen[v.Entry] = append(keys, n.Removes...), true
		}
	}
	return keys
}
