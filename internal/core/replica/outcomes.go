package replica

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// maxOutcomes is the most entries that one push to light devices holds.
const maxOutcomes = 32

// outcomes is what waits to be pushed to light followers.
type outcomes struct {
	// first is the position of the first such entry, or 0.
	first uint64
	// signed holds the keys whose signatures are to go too.
	signed []wire.Key
}

// noteOutcomes reports whether some news holds anything for a light device.
func (r *Replica) noteOutcomes(news chain.News) bool {
	o, signed := &r.outcomes, r.signedAgainst(news.Fresh)
	nearly := lists.Filter(signed[:min(len(signed), longList)], r.lacksOneSignature) // a long list's first keys stand for the rest
	if len(signed) > longList && goesWithItsOrder(len(lists.Set(signed))) {
		nearly = nil
	}
	signed = append(nearly, lists.Filter(signed, r.bearsOnSuspensions)...)
	if o.signed = append(o.signed, signed...); o.first == 0 && len(news.Accepted) > 0 {
		o.first = news.Accepted[0].Header.Position
	}
	return len(news.Accepted)+len(signed)+len(news.Fresh.Removals) > 0
}

// goesWithItsOrder reports whether a list of so many keys is long, and yet fits the order's datagrams. To fetch it sooner would only cost a pull.
func goesWithItsOrder(keys int) bool { return keys > longList && keys <= briefKeys }

// bearsOnSuspensions reports whether the signatures against a key help to decide who is suspended. One that
// suspends nobody still uses up its admin's share, and so may release another device.
func (r *Replica) bearsOnSuspensions(key wire.Key) bool {
	members := r.ledger.Roster()
	return members.Quarantine().On() && members.MaySuspend(key) && !r.ledger.Barred(key)
}

// lacksOneSignature reports whether the signatures against a key lack only the deciding one.
// A device that has verified those beforehand has one to verify while the order spreads.
func (r *Replica) lacksOneSignature(key wire.Key) bool {
	removal, waits := r.ledger.Removal(key)
	return waits && len(removal.Signers) == removal.Needs-1 && !r.isBarred(key)
}

// pushOutcomes reads them from the ledger, so it passes on no signature that has been withdrawn meanwhile.
func (r *Replica) pushOutcomes() {
	var body *outgoing
	whole := true
	for _, l := range r.links {
		if !l.member || !l.followed || !r.onlyOutcomes(l) {
			continue
		}
		if body == nil {
			var b chain.Bundle
			if b, whole = r.gatherOutcomes(); whole && b.Empty() {
				break
			}
			body = r.pushMessage(b)
		}
		if whole {
			r.pushBatchTo(l, body)
		} else {
			r.summarise(l, false)
		}
	}
	r.outcomes = outcomes{}
}

func (r *Replica) gatherOutcomes() (b chain.Bundle, whole bool) {
	first := r.outcomes.first
	for position := first; first > 0 && position < r.length(); position++ {
		record, held := r.ledger.Record(position)
		if !held || r.length()-first > maxOutcomes {
			return chain.Bundle{}, false
		}
		b.Records = append(b.Records, record)
	}
	b.Orders = r.ledger.OrdersFor(slices.DeleteFunc(r.outcomes.signed, r.isBarred)...)
	return b, true
}

// nameOutcomes lists the items that a light device follows.
func (r *Replica) nameOutcomes(h *holdings) (items []item) {
	for _, p := range h.pending.Proofs {
		items = append(items, proofItem(p))
	}
	for mass := range h.masses {
		items = append(items, mass)
	}
	for _, key := range r.ledger.Unlogged() {
		if !h.inMass(key, func(item) bool { return true }) {
			items = append(items, barItem(key))
		}
	}
	for _, c := range lists.Filter(h.pending.Removals, chain.RemovalCertificate.Deciding) {
		items = append(items, decidersItem(c))
	}
	for i, w := range h.pending.Withdrawals {
		if !r.ledger.Idle(w) {
			items = append(items, h.withdrawals[i])
		}
	}
	for i, o := range h.pending.Orders {
		if slices.ContainsFunc(o.Keys, r.bearsOnSuspensions) {
			items = append(items, h.orders[i].items...)
		}
	}
	return items
}
