package chain

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A Mandate is all that it takes to judge signatures, from one authority entry
// to the next. The entry commits to it apart from the roster, so a device can
// follow a handover without fetching the membership. Never change one.
type Mandate struct {
	// Authority has no vouchers but the sealers, so the others come and go in ordinary entries.
	Authority *roster.Authority `cbor:"1,keyasint"`
	Pardons   []Pardon          `cbor:"2,keyasint,omitempty"`
	// Handovers belongs to format 1, in which retired admins go on signing against the keys named.
	Handovers []Handover `cbor:"3,keyasint,omitempty"`
	// Outgoing takes its place in format 2. A retired admin is in it only for what it signed in office.
	Outgoing []Handover `cbor:"4,keyasint,omitempty"`
	Strikes  []Strike   `cbor:"5,keyasint,omitempty"`
	// Switched means that these admins switched the log to format 4. A signature that names nothing counts as naming
	// them, so their votes sign orders of format 3, which a device that was not upgraded in time still obeys.
	Switched bool `cbor:"6,keyasint,omitempty"`

	// floor is set only in a copy, which counts no former quorum below it (W4).
	floor int
}

// A Pardon covers every proof against an admin whose votes lie below a thaw's slot.
type Pardon struct {
	_     struct{} `cbor:",toarray"`
	Admin wire.Key
	Below Slot
}

func (m *Mandate) hash() wire.Hash { return wire.Digest("mandate/1", m) }

func (m *Mandate) isAdmin(key wire.Key) bool { return m.Authority.IsAdmin(key) }

func (m *Mandate) vouchers(id wire.Hash) VoucherSet {
	return VoucherSet{ID: id, Keys: m.Authority.Vouchers, Q: m.Authority.Q(), F: m.Authority.F()}
}

// next returns the mandate after an entry: m itself, unless it is an authority entry.
func (m *Mandate) next(h, parent *Header, a *roster.Authority, body *Body) *Mandate {
	old := m.Authority
	sameNumbers := a.WantK == old.WantK && a.WantM == old.WantM && a.Lease == old.Lease
	ordinary := !h.Reseat && len(h.Convicts) == 0 && h.Format == parent.Format
	if ordinary && sameNumbers && a.SameAdmins(old) && a.SameVouchers(old) {
		return m
	}
	next := &Mandate{Authority: a.Sealing(), Outgoing: m.Outgoing, Strikes: m.strikesWith(body.Withdrawn)}
	next.Pardons = slices.DeleteFunc(slices.Clone(m.Pardons), func(p Pardon) bool { return has(h.Convicts, p.Admin) })
	for _, admin := range h.Convicts {
		next.Pardons = append(next.Pardons, Pardon{Admin: admin, Below: h.Slot})
	}
	switch same := a.SameAdmins(old); {
	case h.Format >= CertificateFormat:
		next.Outgoing, next.Strikes = nil, nil
		next.Switched = same && (m.Switched || parent.Format < CertificateFormat)
	case h.Format == 1 && same:
		next.Handovers = m.Handovers
	case h.Format == 1:
		next.Handovers = m.handOver(m.Handovers, body.Handover)
	case !same:
		next.Outgoing = m.narrow(m.handOver(m.Outgoing, body.Handover), a, body.Signed)
	}
	return next
}

// pardons reports whether a thaw has dealt with a proof.
func (m *Mandate) pardons(p *Proof) bool {
	return slices.ContainsFunc(m.Pardons, func(pardon Pardon) bool {
		return pardon.Admin == p.Admin && p.B.Header.Slot.Compare(pardon.Below) < 0
	})
}

// adds reports whether a device adds an admin's signature against a key to the others that it holds.
func (m *Mandate) adds(admin, key wire.Key) bool {
	return m.isAdmin(admin) || handsOver(m.Handovers, admin, key)
}

// mayRemove reports whether an admin's signature can be part of a complete order against a key.
func (m *Mandate) mayRemove(admin, key wire.Key) bool {
	return m.adds(admin, key) || handsOver(m.Outgoing, admin, key)
}

// Signers returns every admin whose signature can be part of some complete order, in order.
func (m *Mandate) Signers() (admins []wire.Key) {
	for _, admin := range m.Authority.Admins {
		admins = append(admins, admin.Key)
	}
	for _, h := range slices.Concat(m.Handovers, m.Outgoing) {
		admins = append(admins, h.Admins...)
	}
	return sortedSet(admins)
}

// leastQuorum returns the fewest signatures that any complete order has.
func (m *Mandate) leastQuorum() int {
	k := m.Authority.K
	for _, earlier := range [][]Handover{m.Handovers, m.Outgoing} {
		for _, h := range earlier {
			k = min(k, h.K)
		}
	}
	return k
}

// quorum returns those of some signatures that remove a key, or nil if they are too few. Retired admins alone always are.
func (m *Mandate) quorum(sigs []Signature, key wire.Key) []Signature {
	among := func(k int, counts func(admin wire.Key) bool) []Signature {
		if len(sigs) < k {
			return nil
		}
		standing := Standing(lists.Filter(sigs, func(s Signature) bool { return s.unnamed() && counts(s.Admin) && !m.struck(s, key, k) }))
		if len(standing) < k || !slices.ContainsFunc(standing, func(s Signature) bool { return m.isAdmin(s.Admin) }) {
			return nil
		}
		return standing
	}
	adds := func(admin wire.Key) bool { return m.adds(admin, key) }
	found := among(m.Authority.K, adds)
	for _, w := range m.Strikes {
		if found == nil && has(w.Keys, key) {
			found = among(max(w.K, m.Authority.K), adds)
		}
	}
	for _, h := range slices.Concat(m.Handovers, m.Outgoing) {
		if found == nil && h.K >= m.floor && has(h.Keys, key) {
			found = among(h.K, func(admin wire.Key) bool { return has(h.Admins, admin) })
		}
	}
	return found
}

func countFunc[T any](xs []T, match func(T) bool) (n int) {
	for _, x := range xs {
		if match(x) {
			n++
		}
	}
	return n
}
