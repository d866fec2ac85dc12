package chain

import (
	"cmp"
	"fmt"
	"math/bits"

	"qmesh/internal/base/wire"
)

// A Round orders vouchers' votes: a saved entry's slot, then V5's retry count.
type Round struct {
	_     struct{} `cbor:",toarray"`
	Slot  Slot
	Retry uint64
}

// Compare orders rounds.
func (r Round) Compare(o Round) int {
	return cmp.Or(r.Slot.Compare(o.Slot), cmp.Compare(r.Retry, o.Retry))
}

func (r Round) String() string {
	if r.Retry == 0 {
		return r.Slot.String()
	}
	return fmt.Sprintf("%v+%d", r.Slot, r.Retry)
}

// A Phase is one of the two rounds of sealing.
type Phase uint8

// Q echoes of one ballot are a lock, and Q commits are a seal.
const (
	Echo Phase = iota + 1
	Commit
)

// A Ballot is what a voucher votes on.
type Ballot struct {
	_ struct{} `cbor:",toarray"`
	// Set is the ID of the voucher set that votes.
	Set    wire.Hash
	Round  Round
	Target Ref
}

// Message returns the bytes that a voucher signs.
func (b Ballot) Message(scope wire.Scope, phase Phase) []byte {
	if phase == Echo {
		return wire.Message(scope, "echo/1", b)
	}
	return wire.Message(scope, "commit/1", b)
}

// A Certificate holds a quorum of vouchers' signatures: a lock or a seal.
type Certificate struct {
	_      struct{} `cbor:",toarray"`
	Phase  Phase
	Ballot Ballot
	// Signers has bit i%8 of byte i/8 set if the set's i-th voucher signed, so
	// nobody can be counted twice.
	Signers []byte
	// Sigs is in the order of Signers.
	Sigs []wire.Sig
}

// A VoucherSet is the vouchers who seal from one authority entry to the next.
type VoucherSet struct {
	// ID is the hash of the authority entry that installed the set.
	ID wire.Hash
	// Keys is shared, and must not be changed.
	Keys []wire.Key
	Q, F int
}

// Certify gathers verified signatures into a certificate. It takes the first Q.
func (s VoucherSet) Certify(phase Phase, ballot Ballot, sigs map[wire.Key]wire.Sig) Certificate {
	c := Certificate{Phase: phase, Ballot: ballot, Signers: make([]byte, (len(s.Keys)+7)/8)}
	for i, key := range s.Keys {
		if sig, ok := sigs[key]; ok && len(c.Sigs) < s.Q {
			c.Signers[i/8] |= 1 << (i % 8)
			c.Sigs = append(c.Sigs, sig)
		}
	}
	return c
}

// Signatures is the inverse of Certify.
func (s VoucherSet) Signatures(c Certificate) map[wire.Key]wire.Sig {
	sigs := make(map[wire.Key]wire.Sig, len(s.Keys))
	for _, claim := range s.claims(c, nil) {
		sigs[claim.Key] = claim.Sig
	}
	return sigs
}

func (s VoucherSet) claims(c Certificate, message []byte) []wire.Claim {
	claims := make([]wire.Claim, 0, s.Q)
	for i, key := range s.Keys {
		if i/8 < len(c.Signers) && c.Signers[i/8]>>(i%8)&1 == 1 && len(claims) < len(c.Sigs) {
			claims = append(claims, wire.Claim{Key: key, Message: message, Sig: c.Sigs[len(claims)]})
		}
	}
	return claims
}

// Verify checks that a quorum of this set signed c. The caller checks c.Phase.
func (s VoucherSet) Verify(scope wire.Scope, c Certificate) error {
	if c.Ballot.Set != s.ID {
		return fmt.Errorf("%w: the certificate for entry %v is by another voucher set", wire.ErrForged, c.Ballot.Target)
	}
	marked := 0
	for _, b := range c.Signers {
		marked += bits.OnesCount8(b)
	}
	claims := s.claims(c, c.Ballot.Message(scope, c.Phase))
	switch {
	case c.Phase != Echo && c.Phase != Commit,
		len(c.Signers) != (len(s.Keys)+7)/8, marked != len(c.Sigs), marked != len(claims):
		return fmt.Errorf("%w: the certificate for entry %v", wire.ErrMalformed, c.Ballot.Target)
	case len(claims) < s.Q:
		return fmt.Errorf("%w: %d vouchers signed for entry %v, and %d must", wire.ErrUnderSigned, len(claims), c.Ballot.Target, s.Q)
	case !scope.Verify(claims...):
		return fmt.Errorf("%w: a voucher's signature for entry %v is bad", wire.ErrForged, c.Ballot.Target)
	}
	return nil
}

// checkSeal verifies that c is this set's seal on an entry.
func (s VoucherSet) checkSeal(scope wire.Scope, c *Certificate, entry Ref) error {
	switch {
	case c == nil || c.Phase != Commit:
		return fmt.Errorf("%w: entry %v has no seal", wire.ErrUnderSigned, entry)
	case c.Ballot.Target != entry:
		return fmt.Errorf("%w: entry %v comes with another entry's seal", wire.ErrForged, entry)
	}
	return s.Verify(scope, *c)
}
