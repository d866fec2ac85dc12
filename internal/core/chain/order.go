package chain

import (
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
)

// An Order holds admins' signatures on "remove these keys". It names no
// position, and signatures add up for each key across orders, so admins who
// race or are behind add to one count.
type Order struct {
	_ struct{} `cbor:",toarray"`
	// Keys is in order, with no repeats.
	Keys []wire.Key
	Sigs []Signature
}

// A Signature is one admin's part of an order.
type Signature struct {
	Admin wire.Key
	Sig   wire.Sig
	Heard Heard
	// Under is the authority that it names, in which Admin sits. It and the rest are absent in format 3.
	Under *removal.Authority
	// Time is when the admin approved, in Unix seconds by its own clock. No rule reads it. It is 0 in a
	// signature that may only second the others' decision: one that comes with a vote, or is added to a complete order.
	Time   uint32
	Reason *Reason
}

// RemovalID identifies a sorted set of keys. It is zero for none.
func RemovalID(keys []wire.Key) wire.Hash {
	if len(keys) == 0 {
		return wire.Hash{}
	}
	encoded := wire.AppendArray(slices.Grow(make([]byte, 0, 128), 5+len(keys)*(2+hashSize)), len(keys))
	for i := range keys {
		encoded = wire.AppendBytes(encoded, keys[i][:])
	}
	return wire.DigestEncoded("removal/1", encoded)
}

type heardStatement struct {
	_       struct{} `cbor:",toarray"`
	Removal wire.Hash
	Heard   Heard
}

func orderMessage(scope wire.Scope, removal wire.Hash, heard Heard) []byte {
	if len(heard) > 0 {
		return wire.Message(scope, "order/2", heardStatement{Removal: removal, Heard: heard})
	}
	return wire.MessageEncoded(scope, "order/1", wire.AppendBytes(make([]byte, 0, keyBytes), removal[:]))
}

// SignOrder returns an order with one signature of format 3. Statement.Sign makes a later one.
func SignOrder(scope wire.Scope, admin wire.Signer, keys []wire.Key, heard ...Serial) (Order, error) {
	keys = sortedSet(keys)
	sig, err := admin.Sign(orderMessage(scope, RemovalID(keys), heard))
	if err != nil {
		return Order{}, fmt.Errorf("signing a removal order: %w", err)
	}
	return Order{Keys: keys, Sigs: []Signature{{Admin: admin.Public(), Sig: sig, Heard: heard}}}, nil
}

// Verify checks the signatures, and not whether the signers are admins.
func (o Order) Verify(scope wire.Scope) error { return verifyOrder(scope, RemovalID(o.Keys), o.Sigs) }

// Verifier returns a check of one signature against some keys, which hashes those only once.
func Verifier(scope wire.Scope, keys []wire.Key) func(Signature) bool {
	id := RemovalID(keys)
	return func(s Signature) bool { return verifyOrder(scope, id, []Signature{s}) == nil }
}

func verifyOrder(scope wire.Scope, id wire.Hash, sigs []Signature) error {
	claims := make([]wire.Claim, 0, len(sigs)+1)
	for _, s := range sigs {
		claims = append(claims, wire.Claim{Key: s.Admin, Message: s.message(scope, id), Sig: s.Sig})
		if s.Reason != nil {
			claims = append(claims, wire.Claim{Key: s.Admin, Message: s.reasonMessage(scope), Sig: s.Reason.Sig})
		}
	}
	if !scope.Verify(claims...) {
		return fmt.Errorf("%w: a signature on a removal order is bad", wire.ErrForged)
	}
	return nil
}

// Equal reports whether two orders have the same encoding.
func (o Order) Equal(other Order) bool {
	same := func(a, b Signature) bool { return a.equal(b) && slices.Equal(a.Heard, b.Heard) }
	return slices.Equal(o.Keys, other.Keys) && slices.EqualFunc(o.Sigs, other.Sigs, same)
}

// SignedBy reports whether the order holds an admin's signature.
func (o Order) SignedBy(admin wire.Key) bool {
	return slices.ContainsFunc(o.Sigs, func(s Signature) bool { return s.Admin == admin })
}

// with returns the order with some signatures in place of their admins' others, in order of admin.
func (o Order) with(sigs []Signature) Order {
	o.Sigs = slices.Concat(sigs, o.Sigs)
	slices.SortStableFunc(o.Sigs, func(a, b Signature) int { return a.Admin.Compare(b.Admin) })
	o.Sigs = slices.CompactFunc(o.Sigs, func(a, b Signature) bool { return a.Admin == b.Admin })
	return o
}

func (o Order) without(admin wire.Key) Order {
	o.Sigs = lists.Filter(o.Sigs, func(s Signature) bool { return s.Admin != admin })
	return o
}

// Plain reports whether the order names no withdrawal.
func (o Order) Plain() bool { return lists.Every(o.Sigs, Signature.plain) }

// signersOf returns the admins of some signatures, in order.
func signersOf(sigs []Signature) []wire.Key {
	admins := make([]wire.Key, len(sigs))
	for i, s := range sigs {
		admins[i] = s.Admin
	}
	return sortedSet(admins)
}

func (o Order) checkShape() error {
	counted := len(o.Sigs) > 0 && len(o.Sigs) <= maxOrderSigs
	if !counted || len(o.Keys) == 0 || !ascending(o.Keys) {
		return fmt.Errorf("%w: a removal order holds keys, in order, and 1 to %d signatures", wire.ErrMalformed, maxOrderSigs)
	}
	if len(o.Keys) > MaxOrderList {
		return fmt.Errorf("%w: a removal order names at most %d keys, so that it fits a message", wire.ErrOversized, MaxOrderList)
	}
	return nil
}
