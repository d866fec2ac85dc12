package format3

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
)

// A Rule judges orders from one authority entry to the next. Never change one.
type Rule struct {
	Authority *roster.Authority
	// Handovers belongs to format 1, in which retired admins go on signing against the keys named.
	Handovers []Handover
	// Outgoing takes its place in format 2. A retired admin is in it only for what it signed in office.
	Outgoing []Handover
	Strikes  []Strike

	// floor is set only in a copy, which counts no former quorum below it (W4).
	floor int
}

func (r *Rule) isAdmin(key wire.Key) bool { return r.Authority.IsAdmin(key) }

// Adds reports whether a device adds an admin's signature against a key to the others that it holds.
func (r *Rule) Adds(admin, key wire.Key) bool {
	return r.isAdmin(admin) || handsOver(r.Handovers, admin, key)
}

// MayRemove reports whether an admin's signature can be part of a complete order against a key.
func (r *Rule) MayRemove(admin, key wire.Key) bool {
	return r.Adds(admin, key) || handsOver(r.Outgoing, admin, key)
}

// Signers returns every admin whose signature can be part of some complete order, in order.
func (r *Rule) Signers() (admins []wire.Key) {
	for _, admin := range r.Authority.Admins {
		admins = append(admins, admin.Key)
	}
	for _, h := range slices.Concat(r.Handovers, r.Outgoing) {
		admins = append(admins, h.Admins...)
	}
	return lists.SortedSet(admins)
}

// LeastQuorum returns the fewest signatures that any complete order has.
func (r *Rule) LeastQuorum() int {
	k := r.Authority.K
	for _, earlier := range [][]Handover{r.Handovers, r.Outgoing} {
		for _, h := range earlier {
			k = min(k, h.K)
		}
	}
	return k
}

// Quorum returns those of some signatures that remove a key, or nil if they are too few. Retired admins alone always are.
func (r *Rule) Quorum(sigs []removal.Signature, key wire.Key) []removal.Signature {
	among := func(k int, counts func(admin wire.Key) bool) []removal.Signature {
		if len(sigs) < k {
			return nil
		}
		concurring := removal.Concurring(lists.Filter(sigs, func(s removal.Signature) bool { return s.Unnamed() && counts(s.Admin) && !r.struck(s, key, k) }))
		if len(concurring) < k || !slices.ContainsFunc(concurring, func(s removal.Signature) bool { return r.isAdmin(s.Admin) }) {
			return nil
		}
		return concurring
	}
	adds := func(admin wire.Key) bool { return r.Adds(admin, key) }
	found := among(r.Authority.K, adds)
	for _, w := range r.Strikes {
		if found == nil && lists.Has(w.Keys, key) {
			found = among(max(w.K, r.Authority.K), adds)
		}
	}
	for _, h := range slices.Concat(r.Handovers, r.Outgoing) {
		if found == nil && h.K >= r.floor && lists.Has(h.Keys, key) {
			found = among(h.K, func(admin wire.Key) bool { return lists.Has(h.Admins, admin) })
		}
	}
	return found
}

// Lowering the quorum can complete an order with no new signature, so none says what was withdrawn (W1). The entry says it instead.

// A Strike is a withdrawal that was known when the quorum was lowered from K. The signatures
// that it took back count only among K or more, as in an order that was completed unawares before.
type Strike struct {
	_      struct{} `cbor:",toarray"`
	Admin  wire.Key
	Serial uint64
	Keys   []wire.Key
	K      int
}

// struck reports whether a signature against a key counts only in a quorum larger than k.
func (r *Rule) struck(s removal.Signature, key wire.Key, k int) bool {
	return slices.ContainsFunc(r.Strikes, func(w Strike) bool {
		return w.K > k && w.Admin == s.Admin && w.Serial > s.Heard.Of(s.Admin) && lists.Has(w.Keys, key)
	})
}
