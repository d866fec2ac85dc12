package chain

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// After the quorum rises, the former one still stands against a key that was handed over or dated, since a device that
// had not heard of the rise may have obeyed it. That is its only purpose. So a device follows another that has obeyed such
// an order, and never makes one up itself (W4).
//
// Signatures on their way to today's quorum look just like such an order. So a bundle that leaves
// a key open is qualified: it states its sender's quorum, and lists the keys on which that did obey a smaller one. Earlier
// releases make up such orders themselves, so all that they send unqualified is what they have obeyed.

// qualifier marks the lock that says so, in its target's position and its bitmap. It is no voucher set, so every release passes over it.
var qualifier = wire.Digest("obeyed/1", 0)

func qualifies(c Certificate) bool { return c.Ballot.Set == qualifier }

// Qualify returns a bundle whose orders tell no reader to bar a key by a former quorum, unless its sender has.
func (m *Mandate) Qualify(b Bundle, barred func(wire.Key) bool) Bundle {
	if lists.Every(b.Orders, func(o Order) bool { return lists.Every(o.Sigs, Signature.named) || lists.Every(o.Keys, barred) }) {
		return b
	}
	var obeyed []wire.Key
	for _, h := range slices.Concat(m.Handovers, m.Outgoing) {
		if h.K < m.Authority.K {
			obeyed = append(obeyed, lists.Filter(h.Keys, barred)...)
		}
	}
	var list []byte
	for _, key := range sortedSet(obeyed) {
		if slices.ContainsFunc(b.Orders, func(o Order) bool { return has(o.Keys, key) }) {
			list = append(list, key[:]...)
		}
	}
	said := Certificate{Ballot: Ballot{Set: qualifier, Target: Ref{Position: uint64(m.Authority.K)}}, Signers: list}
	b.Locks = append(slices.DeleteFunc(slices.Clone(b.Locks), qualifies), said)
	return b
}

// Qualify is the judge's, for what this ledger has barred and some other keys. Even a ledger that
// knows of no smaller quorum says so, since it may have missed both a fall and the rise after it.
func (l *Ledger) Qualify(b Bundle, obeyed ...wire.Key) Bundle {
	if len(b.Orders) == 0 || l.Empty() {
		return b
	}
	also := lists.Set(obeyed)
	return l.judge.Qualify(b, func(key wire.Key) bool { return also[key] || l.Barred(key) })
}

// qualification returns the locks that qualify a bundle.
func (b *Bundle) qualification() []Certificate { return lists.Filter(b.Locks, qualifies) }

// A floor gives the smallest quorum that a sender may have obeyed against a key.
type floor func(wire.Key) int

func noFloor(wire.Key) int { return 0 }

func (b *Bundle) floor() floor {
	i := slices.IndexFunc(b.Locks, qualifies)
	if i < 0 {
		return noFloor
	}
	quorum, listed := int(min(b.Locks[i].Ballot.Target.Position, roster.MaxAdmins)), map[wire.Key]bool{}
	for list := b.Locks[i].Signers; len(list) >= len(wire.Key{}); list = list[len(wire.Key{}):] {
		listed[wire.Key(list)] = true
	}
	return func(key wire.Key) int {
		if listed[key] {
			return 0
		}
		return quorum
	}
}

// from returns a judge that counts no former quorum which is smaller than both k and its own.
func (m *Mandate) from(k int) *Mandate {
	if k == 0 || len(m.Handovers)+len(m.Outgoing) == 0 {
		return m
	}
	judge := *m
	judge.floor = min(k, m.Authority.K)
	return &judge
}

// strict returns a judge that counts no smaller quorum than its own.
func (m *Mandate) strict() *Mandate { return m.from(m.Authority.K) }

// A bundle may take the head through a quorum that its later entries raise again. So a fall
// completes no order until the whole bundle has been read, just as if the ledger had jumped.

// passing reports whether the quorum has fallen in the bundle that is being read.
func (l *Ledger) passing() bool { return l.head.mandate.Authority.K < l.quorumBefore }

// depart notes the quorum under which a bundle is begun.
func (l *Ledger) depart() {
	if !l.Empty() {
		l.quorumBefore = l.head.mandate.Authority.K
	}
}

// arrive obeys the orders that are complete under the quorum at which a bundle has left the head.
func (l *Ledger) arrive() {
	fell := !l.Empty() && l.passing()
	if l.quorumBefore = 0; fell {
		l.enforce(sortedKeys(l.book.naming))
	}
}
