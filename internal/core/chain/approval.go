package chain

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// ApprovalFormat is the first format of the log in which admins sign approvals.
const ApprovalFormat = 4

// An Approval is one admin's consent to a change, in whichever entry that lands. A vote only gives the change a place.
type Approval struct {
	Admin wire.Key `cbor:"1,keyasint"`
	// Under is the position of the entry that installed the admins, and so the quorum, that the approver knew.
	Under uint64 `cbor:"2,keyasint,omitzero"`
	// Made is when the admin approved, in Unix seconds by its own clock, or 0. No rule depends on it.
	Made uint32 `cbor:"3,keyasint,omitzero"`
	// Heard covers the change and the keys that it removes (W1).
	Heard Heard    `cbor:"4,keyasint,omitempty"`
	Sig   wire.Sig `cbor:"5,keyasint,omitzero"`
}

// A Tally is some approvals of one change, in order of admin.
type Tally struct {
	Change    wire.Hash  `cbor:"1,keyasint"`
	Approvals []Approval `cbor:"2,keyasint,omitempty"`
}

// SignApproval completes an approval of a change with the admin's key and signature.
func SignApproval(scope wire.Scope, admin wire.Signer, change wire.Hash, a Approval) (_ Tally, err error) {
	a.Admin = admin.Public()
	if a.Sig, err = admin.Sign(a.claim(scope, change).Message); err != nil {
		return Tally{}, fmt.Errorf("signing an approval: %w", err)
	}
	return Tally{Change: change, Approvals: []Approval{a}}, nil
}

func (a Approval) claim(scope wire.Scope, change wire.Hash) wire.Claim {
	unsigned := a
	unsigned.Sig = wire.Sig{}
	return wire.Claim{Key: a.Admin, Message: wire.Message(scope, "approval/1", Tally{Change: change, Approvals: []Approval{unsigned}}), Sig: a.Sig}
}

// Time returns Made, or the zero time.
func (a Approval) Time() time.Time {
	if a.Made == 0 {
		return time.Time{}
	}
	return time.Unix(int64(a.Made), 0).UTC()
}

// supersedes says which of one admin's approvals of a change to keep. Every device chooses alike.
func (a Approval) supersedes(held Approval) bool {
	return cmp.Or(cmp.Compare(a.Heard.Of(a.Admin), held.Heard.Of(a.Admin)), cmp.Compare(a.Under, held.Under),
		cmp.Compare(held.Made, a.Made), bytes.Compare(a.Sig[:], held.Sig[:])) > 0
}

// By returns an admin's approval.
func (t Tally) By(admin wire.Key) (Approval, bool) {
	i := slices.IndexFunc(t.Approvals, func(a Approval) bool { return a.Admin == admin })
	if i < 0 {
		return Approval{}, false
	}
	return t.Approvals[i], true
}

// Admins returns the approvers.
func (t Tally) Admins() (admins []wire.Key) {
	for _, a := range t.Approvals {
		admins = append(admins, a.Admin)
	}
	return admins
}

func (t Tally) filter(keep func(Approval) bool) Tally {
	return Tally{Change: t.Change, Approvals: lists.Filter(t.Approvals, keep)}
}

// With returns t with the approvals of another tally in place of their admins' own.
func (t Tally) With(fresh Tally) Tally {
	all := slices.Concat(fresh.Approvals, t.Approvals)
	lists.SortStable(all, func(a, b Approval) int { return a.Admin.Compare(b.Admin) })
	return Tally{Change: fresh.Change, Approvals: slices.CompactFunc(all, func(a, b Approval) bool { return a.Admin == b.Admin })}
}

// concurring is Concurring for approvals.
func (t Tally) concurring() Tally {
	if lists.Every(t.Approvals, func(a Approval) bool { return len(a.Heard) == 0 }) {
		return t
	}
	sigs := make([]Signature, len(t.Approvals))
	for i, a := range t.Approvals {
		sigs[i] = Signature{Admin: a.Admin, Sig: a.Sig, Heard: a.Heard}
	}
	concurring := Order{Sigs: Concurring(sigs)}
	return t.filter(func(a Approval) bool { return concurring.SignedBy(a.Admin) })
}

func (t Tally) checkShape() error {
	if len(t.Approvals) > roster.MaxAdmins || !ascending(t.Admins()) {
		return fmt.Errorf("%w: a change has at most one approval by each admin, in order", wire.ErrMalformed)
	}
	for _, a := range t.Approvals {
		if err := a.Heard.CheckShape(); err != nil {
			return err
		}
	}
	return nil
}

func verifyTallies(scope wire.Scope, tallies ...Tally) error {
	var claims []wire.Claim
	for _, t := range tallies {
		for _, a := range t.Approvals {
			claims = append(claims, a.claim(scope, t.Change))
		}
	}
	if len(claims) > 0 && !scope.Verify(claims...) {
		return fmt.Errorf("%w: the signature on an approval is bad", wire.ErrForged)
	}
	return nil
}

// keepTallies verifies the approvals that came with an accepted entry, and keeps them for the audit.
func (n *Node) keepTallies(scope wire.Scope, judges *Mandate, tallies []Tally) error {
	if len(tallies) == 0 {
		return nil
	}
	open := lists.Set(n.IDs)
	for _, t := range tallies {
		if err := t.checkShape(); err != nil {
			return err
		}
		if n.Header.Format < ApprovalFormat || !open[t.Change] || !lists.Every(t.Admins(), judges.isAdmin) {
			return fmt.Errorf("%w: entry %d comes with approvals that are not its admins' of its changes", wire.ErrForged, n.Header.Position)
		}
		delete(open, t.Change)
	}
	n.tallies = tallies
	return verifyTallies(scope, tallies...)
}
