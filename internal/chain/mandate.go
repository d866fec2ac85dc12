package chain

import (
	"slices"

	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// A Mandate is all that it takes to judge signatures, from one authority entry
// to the next. The entry commits to it apart from the roster, so a device can
// follow a handover without fetching the membership. Never change one.
type Mandate struct {
	Authority *roster.Authority `cbor:"1,keyasint"`
	Pardons   []Pardon          `cbor:"2,keyasint,omitempty"`
	Handovers []Handover        `cbor:"3,keyasint,omitempty"`
}

// A Pardon covers every proof against an admin whose votes lie below a thaw's slot.
type Pardon struct {
	_     struct{} `cbor:",toarray"`
	Admin wire.Key
	Below Slot
}

// A Handover keeps outgoing admins' signatures valid on the removal of some keys.
type Handover struct {
	_      struct{} `cbor:",toarray"`
	Keys   []wire.Key
	Admins []wire.Key
	K      int
}

func (m *Mandate) hash() wire.Hash { return wire.Digest("mandate/1", m) }

func (m *Mandate) isAdmin(key wire.Key) bool { return m.Authority.IsAdmin(key) }

func (m *Mandate) vouchers(id wire.Hash) VoucherSet {
	return VoucherSet{ID: id, Keys: m.Authority.Vouchers, Q: m.Authority.Q(), F: m.Authority.F()}
}

// next returns the mandate after an entry: m itself, unless it is an authority entry.
func (m *Mandate) next(h *Header, a *roster.Authority, handover []wire.Key) *Mandate {
	old := m.Authority
	if !h.Reseat && len(h.Convicts) == 0 && a.SameAdmins(old) && a.SameVouchers(old) &&
		a.WantK == old.WantK && a.WantM == old.WantM && a.Lease == old.Lease && a.Format() == old.Format() {
		return m
	}
	next := &Mandate{Authority: a, Handovers: m.Handovers}
	next.Pardons = slices.DeleteFunc(slices.Clone(m.Pardons), func(p Pardon) bool { return has(h.Convicts, p.Admin) })
	for _, admin := range h.Convicts {
		next.Pardons = append(next.Pardons, Pardon{Admin: admin, Below: h.Slot})
	}
	if !a.SameAdmins(old) {
		next.Handovers = m.handOver(handover)
	}
	return next
}

// handOver keeps earlier admins' standing only for the keys that are named again.
func (m *Mandate) handOver(named []wire.Key) (kept []Handover) {
	outgoing := Handover{Keys: named, K: m.Authority.K}
	for _, admin := range m.Authority.Admins {
		outgoing.Admins = append(outgoing.Admins, admin.Key)
	}
	for _, h := range append(slices.Clone(m.Handovers), outgoing) {
		h.Keys = slices.DeleteFunc(slices.Clone(h.Keys), func(key wire.Key) bool { return !has(named, key) })
		if len(h.Keys) > 0 {
			kept = append(kept, h)
		}
	}
	return kept
}

// pardons reports whether a thaw has dealt with a proof.
func (m *Mandate) pardons(p *Proof) bool {
	return slices.ContainsFunc(m.Pardons, func(pardon Pardon) bool {
		return pardon.Admin == p.Admin && p.B.Header.Slot.Compare(pardon.Below) < 0
	})
}

// mayRemove reports whether an admin's signature counts towards removing a key.
func (m *Mandate) mayRemove(admin, key wire.Key) bool {
	return m.isAdmin(admin) ||
		slices.ContainsFunc(m.Handovers, func(h Handover) bool { return has(h.Admins, admin) && has(h.Keys, key) })
}

// removes reports whether distinct signers, all of whom mayRemove key, are a quorum.
func (m *Mandate) removes(signers []wire.Key, key wire.Key) bool {
	return len(signers) >= m.Authority.K || slices.ContainsFunc(m.Handovers, func(h Handover) bool {
		outgoing := slices.DeleteFunc(slices.Clone(signers), func(s wire.Key) bool { return !has(h.Admins, s) })
		return len(outgoing) >= h.K && has(h.Keys, key)
	})
}
