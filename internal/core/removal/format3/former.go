package format3

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
)

// After the quorum rises, the former one still stands against a key that was handed over or dated, since a device that
// had not heard of the rise may have obeyed it. That is its only purpose. So a device follows another that has obeyed such
// an order, and never makes one up itself (W4).
//
// Signatures on their way to today's quorum look just like such an order. So a bundle that leaves
// a key open is qualified: it states its sender's quorum, and lists the keys on which that did obey a smaller one.
// All that a device sends unqualified is what it has obeyed.

// A Qualifier says which of some orders their sender has obeyed. The zero value says that it has obeyed all.
type Qualifier struct {
	// Quorum is the sender's.
	Quorum int
	// Obeyed holds the keys that it has barred by a smaller one, in order.
	Obeyed []wire.Key
}

// Floor returns the smallest quorum that the sender may have obeyed against a key.
func (q Qualifier) Floor(key wire.Key) int {
	if lists.Has(q.Obeyed, key) {
		return 0
	}
	return q.Quorum
}

// Qualify returns what must travel with some orders, if anything must.
func (r *Rule) Qualify(orders []removal.Order, barred func(wire.Key) bool) (q Qualifier, needed bool) {
	if lists.Every(orders, func(o removal.Order) bool {
		return lists.Every(o.Sigs, removal.Signature.Named) || lists.Every(o.Keys, barred)
	}) {
		return q, false
	}
	var obeyed []wire.Key
	for _, h := range slices.Concat(r.Handovers, r.Outgoing) {
		if h.K < r.Authority.K {
			obeyed = append(obeyed, lists.Filter(h.Keys, barred)...)
		}
	}
	named := func(key wire.Key) bool {
		return slices.ContainsFunc(orders, func(o removal.Order) bool { return lists.Has(o.Keys, key) })
	}
	return Qualifier{Quorum: r.Authority.K, Obeyed: lists.Filter(lists.SortedSet(obeyed), named)}, true
}

// from returns a judge that counts no former quorum which is smaller than both k and its own.
func (r *Rule) from(k int) *Rule {
	if k == 0 || len(r.Handovers)+len(r.Outgoing) == 0 {
		return r
	}
	judge := *r
	judge.floor = min(k, r.Authority.K)
	return &judge
}

// strict returns a judge that counts no smaller quorum than its own.
func (r *Rule) strict() *Rule { return r.from(r.Authority.K) }

// Holding returns what judges the signatures that a device has gathered against a key.
func (r *Rule) Holding(barred bool) *Rule {
	if barred {
		return r
	}
	return r.strict()
}

// Showing returns what picks among those the ones to pass on. Today's quorum, if it is held, needs no date or handover at the reader.
func (r *Rule) Showing(sigs []removal.Signature, key wire.Key, barred bool) *Rule {
	return r.Holding(barred && r.strict().Quorum(sigs, key) == nil)
}

// Revives reports whether the signatures held against a key are a quorum that a reader would obey, given those of them that are not withdrawn.
func (r *Rule) Revives(held, meant []removal.Signature, key wire.Key) bool {
	judge := r
	if r.Quorum(meant, key) != nil { // a former quorum that stands is on its way to today's
		judge = r.strict()
	}
	return judge.Quorum(held, key) != nil
}
