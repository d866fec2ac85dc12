package removal

import (
	"cmp"
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// Refusals that say nothing against the sender, who may be ahead of the reader or behind.
const (
	ErrMissing  wire.Refusal = "missing-parent"
	ErrNotAdmin wire.Refusal = "not-an-admin"
	ErrRetired  wire.Refusal = "retired-admins"
)

// A Certificate removes the keys that all its orders name. Usually it has one order, so it takes a
// quorum's signatures and one judgement however many keys it removes. Its validity depends only on itself and the
// reader's accepted log. Signatures that merely share a message are not a certificate. Never change one.
type Certificate []Order

// Keys returns those that the certificate removes, in order. The caller must not change the slice.
func (c Certificate) Keys() (keys []wire.Key) {
	for i, o := range c {
		if i == 0 {
			keys = o.Keys
		} else {
			keys = lists.Filter(keys, func(key wire.Key) bool { return lists.Has(o.Keys, key) })
		}
	}
	return keys
}

// Removes reports whether a key is among Keys.
func (c Certificate) Removes(key wire.Key) bool {
	return len(c) > 0 && lists.Every(c, func(o Order) bool { return lists.Has(o.Keys, key) })
}

// ID names the certificate.
func (c Certificate) ID() wire.Hash { return wire.DigestEncoded("certificate/1", c.Encode()) }

// Under returns the newest authority that the signatures name, if any does. There must be a signature.
func (c Certificate) Under() *Authority {
	return slices.MaxFunc(SignaturesIn(c), func(a, b Signature) int { return cmp.Compare(a.rank(), b.rank()) }).Under
}

// Deciding reports whether the signers are the admins who decided the removal. The votes that log a
// removal make a certificate too, and any admin gives such a vote once the removal is decided.
func (c Certificate) Deciding() bool { return lists.Every(SignaturesIn(c), Signature.Approves) }

// Verify checks that a certificate removes its keys. It checks no signature until it has counted a quorum.
func (c Certificate) Verify(scope wire.Scope, judges *Judges) error {
	if err := c.CheckShape(); err != nil {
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

// CheckShape refuses a certificate that no log could make valid.
func (c Certificate) CheckShape() error {
	sigs := SignaturesIn(c)
	if len(sigs) == 0 || len(sigs) > MaxSignatures {
		return fmt.Errorf("%w: a removal's certificate holds 1 to %d signatures", wire.ErrMalformed, MaxSignatures)
	}
	for _, o := range c {
		if err := o.CheckShape(); err != nil {
			return err
		}
	}
	if len(SignersOf(sigs)) < len(sigs) {
		return fmt.Errorf("%w: an admin is counted twice in a removal's certificate", wire.ErrDuplicateSigner)
	}
	return nil
}

// ValidUnder applies the rule of package removal, and W1. It checks no signature.
func (c Certificate) ValidUnder(judges *Judges) bool {
	sigs := SignaturesIn(c)
	strikesAnother := func(s Signature) bool { return !s.Plain() && slices.ContainsFunc(sigs, s.strikes) }
	return !slices.ContainsFunc(sigs, strikesAnother) && judges.Valid(approvalsIn(sigs))
}

// refusal says why a certificate is not ValidUnder some judges. It may be under its sender's, who is ahead or behind.
func (c Certificate) refusal(judges *Judges) error {
	sigs, newest := SignaturesIn(c), c.Under()
	switch {
	case newest != nil && !newest.metBy(approvalsIn(Concurring(sigs))):
		return fmt.Errorf("%w: a removal needs %d signatures that count together", wire.ErrUnderSigned, newest.K)
	case newest != nil && newest.Position > judges.Present().Position:
		return fmt.Errorf("%w: this removal is by the admins of entry %d, and this device knows too few of them", ErrMissing, newest.Position)
	}
	return fmt.Errorf("%w: this removal is by admins who are no quorum here, or whose authority has been closed", ErrRetired)
}

func (s Signature) approval() Approval {
	return Approval{Admin: s.Admin, Under: s.Under}
}

func approvalsIn(sigs []Signature) []Approval {
	approvals := make([]Approval, len(sigs))
	for i, s := range sigs {
		approvals[i] = s.approval()
	}
	return approvals
}

// Certify makes a certificate out of verified orders that share a key, by the quorum of one of some
// open authorities. It returns nil if they hold none. It leaves out what only seconds a removal, if it can.
func Certify(orders []Order, judges *Judges, bases ...*Authority) Certificate {
	orders = slices.Clone(orders)
	lists.SortStable(orders, func(a, b Order) int { return cmp.Compare(len(a.Keys), len(b.Keys)) })
	all := SignaturesIn(orders)
	lists.SortStable(all, func(a, b Signature) int { return cmp.Compare(b.rank(), a.rank()) })
	deciding := lists.Filter(all, Signature.Approves)
	for _, base := range bases {
		// An admin who invents both an authority and a withdrawal could spoil the first two tries.
		known := lists.Filter(all, func(s Signature) bool { return s.Unnamed() || s.Under.Position < base.Position || s.Under.Equal(base) })
		for _, pool := range [][]Signature{deciding, all, known} {
			if chosen := selected(Concurring(selected(pool, judges, base)), judges, base); chosen != nil {
				return withOneReason(Keeping(orders, func(s Signature) bool { return takeOut(&chosen, s) }))
			}
		}
	}
	return nil
}

// takeOut removes a signature from a list, and reports whether it was there.
func takeOut(sigs *[]Signature, s Signature) bool {
	before := len(*sigs)
	*sigs = slices.DeleteFunc(*sigs, s.Equal)
	return len(*sigs) < before
}

func selected(sigs []Signature, judges *Judges, base *Authority) []Signature {
	kept := judges.Select(approvalsIn(sigs), base)
	if kept == nil {
		return nil
	}
	return lists.Filter(sigs, func(s Signature) bool { return slices.Contains(kept, s.approval()) })
}

// withOneReason keeps a certificate small, by dropping all reasons but the one that is shown.
func withOneReason(c Certificate) Certificate {
	stated, _ := StatedReason(SignaturesIn(c))
	for _, o := range c {
		for i := range o.Sigs {
			if !o.Sigs[i].Equal(stated) {
				o.Sigs[i].Reason = nil
			}
		}
	}
	return c
}

// AsCertificate returns the certificate in the order that an entry's votes make. It is nil
// in format 3, and for an entry that a reseat adopted while it was short of votes.
func (o Order) AsCertificate() Certificate {
	if o.Sigs = Concurring(o.Sigs); !slices.ContainsFunc(o.Sigs, func(s Signature) bool { return s.Named() && s.Under.K <= len(o.Sigs) }) {
		return nil
	}
	return Certificate{o}
}
