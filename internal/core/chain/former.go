package chain

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// After the quorum rises, the former one still stands against a key that was handed over or dated, since a device that
// had not heard of the rise may have obeyed it. That is its only purpose. So a device follows another that has obeyed such
// an order, and never makes one up itself (W4).
//
// Signatures on their way to today's quorum look just like such an order. So a bundle that leaves
// a key open is qualified: it lists the keys on which its sender did obey a former quorum. Earlier
// releases make up such orders themselves, so all that they send unqualified is what they have obeyed.

// qualifier marks the lock that holds the list. It is of no voucher set, so every release passes over it.
var qualifier = Ballot{Set: wire.Digest("obeyed/1", 0)}

func qualifies(c Certificate) bool { return c.Ballot == qualifier }

// Qualify returns a bundle whose orders tell no reader to bar a key by a former quorum, unless its sender has.
func (m *Mandate) Qualify(b Bundle, barred func(wire.Key) bool) Bundle {
	if lists.Every(b.Orders, func(o Order) bool { return lists.Every(o.Keys, barred) }) {
		return b
	}
	var obeyed []wire.Key
	for _, h := range slices.Concat(m.Handovers, m.Outgoing) {
		if m.outgrown(h) {
			obeyed = append(obeyed, lists.Filter(h.Keys, barred)...)
		}
	}
	var list []byte
	for _, key := range sortedSet(obeyed) {
		if slices.ContainsFunc(b.Orders, func(o Order) bool { return has(o.Keys, key) }) {
			list = append(list, key[:]...)
		}
	}
	b.Locks = append(slices.DeleteFunc(slices.Clone(b.Locks), qualifies), Certificate{Ballot: qualifier, Signers: list})
	return b
}

// Qualify is the judge's, for what this ledger has barred and some other keys. If the quorum was never smaller, there is nothing to say.
func (l *Ledger) Qualify(b Bundle, obeyed ...wire.Key) Bundle {
	if len(b.Orders) == 0 || !l.hasRisen() {
		return b
	}
	also := lists.Set(obeyed)
	return l.judge.Qualify(b, func(key wire.Key) bool { return also[key] || l.Barred(key) })
}

// qualification returns the locks that qualify a bundle.
func (b *Bundle) qualification() []Certificate { return lists.Filter(b.Locks, qualifies) }

// obeyed returns whether the sender stands by a former quorum against a key, if the bundle holds one.
func (b *Bundle) obeyed() func(wire.Key) bool {
	i := slices.IndexFunc(b.Locks, qualifies)
	if i < 0 {
		return func(wire.Key) bool { return true }
	}
	listed := map[wire.Key]bool{}
	for list := b.Locks[i].Signers; len(list) >= len(wire.Key{}); list = list[len(wire.Key{}):] {
		listed[wire.Key(list)] = true
	}
	return func(key wire.Key) bool { return listed[key] }
}

// outgrown reports whether an earlier quorum is smaller than m's.
func (m *Mandate) outgrown(h Handover) bool { return h.K < m.Authority.K }

// following returns m if some device has obeyed an order, and otherwise a judge that counts no outgrown quorum.
func (m *Mandate) following(obeyed bool) *Mandate {
	if obeyed || len(m.Handovers)+len(m.Outgoing) == 0 {
		return m
	}
	strict := *m
	strict.strict = true
	return &strict
}

// hasRisen reports whether the quorum was ever smaller than it is.
func (l *Ledger) hasRisen() bool {
	return slices.ContainsFunc(l.disk.steps, func(s Step) bool { return s.Mandate.Authority.K < l.head.mandate.Authority.K })
}
