package chain

import (
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal/format3"
	"qmesh/internal/core/roster"
)

// A Mandate is all that it takes to judge signatures, from one authority entry
// to the next. The entry commits to it apart from the roster, so a device can
// follow a handover without fetching the membership. Never change one.
type Mandate struct {
	// Authority has no vouchers but the sealers, so the others come and go in ordinary entries.
	Authority *roster.Authority `cbor:"1,keyasint"`
	Pardons   []Pardon          `cbor:"2,keyasint,omitempty"`
	// Handovers, Outgoing and Strikes are those of [format3.Rule].
	Handovers []format3.Handover `cbor:"3,keyasint,omitempty"`
	Outgoing  []format3.Handover `cbor:"4,keyasint,omitempty"`
	Strikes   []format3.Strike   `cbor:"5,keyasint,omitempty"`
	// Switched means that these admins switched the log to format 4. A signature that names nothing counts as naming
	// them, so their votes sign orders of format 3, which a device that was not upgraded in time still obeys.
	Switched bool `cbor:"6,keyasint,omitempty"`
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
	next := &Mandate{Authority: a.Sealing()}
	next.Pardons = slices.DeleteFunc(slices.Clone(m.Pardons), func(p Pardon) bool { return has(h.Convicts, p.Admin) })
	for _, admin := range h.Convicts {
		next.Pardons = append(next.Pardons, Pardon{Admin: admin, Below: h.Slot})
	}
	if h.Format >= CertificateFormat {
		next.Switched = a.SameAdmins(old) && (m.Switched || parent.Format < CertificateFormat)
	} else {
		next.Handovers, next.Outgoing = m.Format3().After(h.Format, a, body.Handover, body.Signed)
		next.Strikes = m.strikesWith(body.Withdrawn)
	}
	return next
}

// pardons reports whether a thaw has dealt with a proof.
func (m *Mandate) pardons(p *Proof) bool {
	return slices.ContainsFunc(m.Pardons, func(pardon Pardon) bool {
		return pardon.Admin == p.Admin && p.B.Header.Slot.Compare(pardon.Below) < 0
	})
}

func countFunc[T any](xs []T, match func(T) bool) (n int) {
	for _, x := range xs {
		if match(x) {
			n++
		}
	}
	return n
}

// TakesApprovals reports whether approvals decide a change that these admins judge, in a log of some format.
func (m *Mandate) TakesApprovals(format uint64, c *roster.Change) bool {
	return format >= ApprovalFormat && m.Authority.K > 1 && approvable(c)
}
