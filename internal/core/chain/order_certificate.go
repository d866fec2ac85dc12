package chain

import (
	"cmp"
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
)

// A RemovalCertificate removes the keys that all its orders name. Usually it has one order, so it takes a
// quorum's signatures and one judgement however many keys it removes. Its validity depends only on itself and the
// reader's accepted log. Signatures that merely share a message are not a certificate. Never change one.
type RemovalCertificate []Order

// Keys returns those that the certificate removes, in order. The caller must not change the slice.
func (c RemovalCertificate) Keys() (keys []wire.Key) {
	for i, o := range c {
		if i == 0 {
			keys = o.Keys
		} else {
			keys = lists.Filter(keys, func(key wire.Key) bool { return has(o.Keys, key) })
		}
	}
	return keys
}

// Removes reports whether a key is among Keys.
func (c RemovalCertificate) Removes(key wire.Key) bool {
	return len(c) > 0 && lists.Every(c, func(o Order) bool { return has(o.Keys, key) })
}

// ID names the certificate.
func (c RemovalCertificate) ID() wire.Hash { return wire.DigestEncoded("certificate/1", c.encode()) }

// Under returns the newest authority that the signatures name, if any does. There must be a signature.
func (c RemovalCertificate) Under() *removal.Authority {
	return slices.MaxFunc(SignaturesIn(c), func(a, b Signature) int { return cmp.Compare(a.rank(), b.rank()) }).Under
}

// Deciding reports whether the signers are the admins who decided the removal. The votes that log a
// removal make a certificate too, and any admin gives such a vote once the removal is decided.
func (c RemovalCertificate) Deciding() bool { return lists.Every(SignaturesIn(c), Signature.approves) }

// Verify checks that a certificate removes its keys. It checks no signature until it has counted a quorum.
func (c RemovalCertificate) Verify(scope wire.Scope, judges *removal.Judges) error {
	if err := c.checkShape(); err != nil {
		return err
	}
	if !c.ValidUnder(judges) {
		return c.refusal(judges)
	}
	for _, o := range c {
		if err := o.Verify(scope); err != nil {
			return err
		}
	}
	return nil
}

func (c RemovalCertificate) checkShape() error {
	sigs := SignaturesIn(c)
	if len(sigs) == 0 || len(sigs) > maxOrderSigs {
		return fmt.Errorf("%w: a removal's certificate holds 1 to %d signatures", wire.ErrMalformed, maxOrderSigs)
	}
	for _, o := range c {
		if err := o.checkShape(); err != nil {
			return err
		}
	}
	if len(signersOf(sigs)) < len(sigs) {
		return fmt.Errorf("%w: an admin is counted twice in a removal's certificate", wire.ErrDuplicateSigner)
	}
	return nil
}

// ValidUnder applies the rule of package removal, and W1. It checks no signature.
func (c RemovalCertificate) ValidUnder(judges *removal.Judges) bool {
	sigs := SignaturesIn(c)
	strikesAnother := func(s Signature) bool { return !s.plain() && slices.ContainsFunc(sigs, s.strikes) }
	return !slices.ContainsFunc(sigs, strikesAnother) && judges.Valid(approvalsIn(sigs))
}

// refusal says why a certificate is not ValidUnder some judges. It may be under its sender's, who is ahead or behind.
func (c RemovalCertificate) refusal(judges *removal.Judges) error {
	sigs, newest := SignaturesIn(c), c.Under()
	switch {
	case newest != nil && countFunc(Standing(sigs), func(s Signature) bool { return newest.Has(s.Admin) }) < newest.K:
		return fmt.Errorf("%w: a removal needs %d signatures that count together", wire.ErrUnderSigned, newest.K)
	case newest != nil && newest.Position > judges.Present().Position:
		return fmt.Errorf("%w: this removal is by the admins of entry %d, and this device knows too few of them", ErrMissing, newest.Position)
	}
	return fmt.Errorf("%w: this removal is by admins who are no quorum here, or whose authority has been closed", ErrRetired)
}

func (s Signature) approval() removal.Approval {
	return removal.Approval{Admin: s.Admin, Under: s.Under}
}

func approvalsIn(sigs []Signature) []removal.Approval {
	approvals := make([]removal.Approval, len(sigs))
	for i, s := range sigs {
		approvals[i] = s.approval()
	}
	return approvals
}

// Certify makes a certificate out of verified orders that share a key, by the quorum of one of some
// open authorities. It returns nil if they hold none. It leaves out what only seconds a removal, if it can.
func Certify(orders []Order, judges *removal.Judges, bases ...*removal.Authority) RemovalCertificate {
	orders = slices.Clone(orders)
	slices.SortStableFunc(orders, func(a, b Order) int { return cmp.Compare(len(a.Keys), len(b.Keys)) })
	all := SignaturesIn(orders)
	slices.SortStableFunc(all, func(a, b Signature) int { return cmp.Compare(b.rank(), a.rank()) })
	deciding := lists.Filter(all, Signature.approves)
	for _, base := range bases {
		// An admin who invents both an authority and a withdrawal could spoil the first two tries.
		known := lists.Filter(all, func(s Signature) bool { return s.unnamed() || s.Under.Position < base.Position || s.Under.Equal(base) })
		for _, pool := range [][]Signature{deciding, all, known} {
			if chosen := selected(Standing(selected(pool, judges, base)), judges, base); chosen != nil {
				return withOneReason(keeping(orders, func(s Signature) bool { return takeOut(&chosen, s) }))
			}
		}
	}
	return nil
}

// takeOut removes a signature from a list, and reports whether it was there.
func takeOut(sigs *[]Signature, s Signature) bool {
	before := len(*sigs)
	*sigs = slices.DeleteFunc(*sigs, s.equal)
	return len(*sigs) < before
}

func selected(sigs []Signature, judges *removal.Judges, base *removal.Authority) []Signature {
	kept := judges.Select(approvalsIn(sigs), base)
	if kept == nil {
		return nil
	}
	return lists.Filter(sigs, func(s Signature) bool { return slices.Contains(kept, s.approval()) })
}

// withOneReason keeps a certificate small, by dropping all reasons but the one that is shown.
func withOneReason(c RemovalCertificate) RemovalCertificate {
	stated, _ := StatedReason(SignaturesIn(c))
	for _, o := range c {
		for i := range o.Sigs {
			if !o.Sigs[i].equal(stated) {
				o.Sigs[i].Reason = nil
			}
		}
	}
	return c
}

// A Judge says what a bundle removes by itself. It needs no ledger, so any goroutine may use it.
type Judge struct {
	judges *removal.Judges
	// legacy judges the orders of format 3. It is nil once the log has switched.
	legacy *Mandate
}

// Bars returns the keys that a bundle removes, in order, apart from those that are barred already, and the part of it that shows so.
// It passes over a certificate that is not valid here, and stops at a bad signature.
func (j *Judge) Bars(scope wire.Scope, b Bundle, barred func(wire.Key) bool) (keys []wire.Key, proof Bundle, err error) {
	if proof.Log = scope.Log; j.legacy != nil {
		if keys, proof.Orders, err = j.legacy.BarsIn(scope, b, barred); err != nil {
			return nil, Bundle{}, err
		}
	}
	gone := func(key wire.Key) bool { return barred(key) || has(keys, key) }
	for _, c := range b.Removals {
		if lists.Every(c.Keys(), gone) || j.legacy != nil && !slices.ContainsFunc(c, Order.Named) {
			continue
		}
		if err = c.Verify(scope, j.judges); Grave(err) {
			return nil, Bundle{}, err
		} else if err == nil {
			keys = sortedSet(append(slices.DeleteFunc(slices.Clone(c.Keys()), gone), keys...))
			proof.Removals = append(proof.Removals, c)
		}
	}
	if len(keys) == 0 {
		return nil, Bundle{}, err
	}
	if !proof.Spent(gone) {
		proof.Under = j.judges.Present().Position
		proof = j.legacy.Qualify(proof, gone)
	}
	return keys, proof, nil
}

// Spent reports whether every key is barred that the bundle's orders name, or its certificates remove.
func (b Bundle) Spent(barred func(wire.Key) bool) bool {
	return lists.Every(b.Orders, func(o Order) bool { return lists.Every(o.Keys, barred) }) &&
		lists.Every(b.Removals, func(c RemovalCertificate) bool { return lists.Every(c.Keys(), barred) })
}
