package removal

import (
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// Limits on what an order holds.
const (
	// MaxKeys lets an order fit a 4 MiB message.
	MaxKeys       = 110_000
	MaxSignatures = 400
	// MaxPosition bounds a position in the log.
	MaxPosition = 1 << 40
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
	Under *Authority
	// Time is when the admin approved, in Unix seconds by its own clock. No rule reads it. It is 0 in a
	// signature that may only second the others' decision: one that comes with a vote, or is added to a complete order.
	Time   uint32
	Reason *Reason
}

// ID identifies a sorted set of keys. It is zero for none.
func ID(keys []wire.Key) wire.Hash {
	if len(keys) == 0 {
		return wire.Hash{}
	}
	encoded := wire.AppendArray(slices.Grow(make([]byte, 0, 128), 5+len(keys)*keyBytes), len(keys))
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

// Message returns what an admin signs against the keys that have an ID.
func Message(scope wire.Scope, removal wire.Hash, heard Heard) []byte {
	if len(heard) > 0 {
		return wire.Message(scope, "order/2", heardStatement{Removal: removal, Heard: heard})
	}
	return wire.MessageEncoded(scope, "order/1", wire.AppendBytes(make([]byte, 0, keyBytes), removal[:]))
}

// SignOrder returns an order with one signature of format 3. Statement.Sign makes a later one.
func SignOrder(scope wire.Scope, admin wire.Signer, keys []wire.Key, heard ...Serial) (Order, error) {
	keys = lists.SortedSet(keys)
	sig, err := admin.Sign(Message(scope, ID(keys), heard))
	if err != nil {
		return Order{}, fmt.Errorf("signing a removal order: %w", err)
	}
	return Order{Keys: keys, Sigs: []Signature{{Admin: admin.Public(), Sig: sig, Heard: heard}}}, nil
}

// Verify checks the signatures, and not whether the signers are admins.
func (o Order) Verify(scope wire.Scope) error { return VerifySignatures(scope, ID(o.Keys), o.Sigs) }

// Verifier returns a check of one signature against some keys, which hashes those only once.
func Verifier(scope wire.Scope, keys []wire.Key) func(Signature) bool {
	id := ID(keys)
	return func(s Signature) bool { return VerifySignatures(scope, id, []Signature{s}) == nil }
}

// VerifySignatures is Order.Verify, for a caller that has the ID of the keys.
func VerifySignatures(scope wire.Scope, id wire.Hash, sigs []Signature) error {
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
	same := func(a, b Signature) bool { return a.Equal(b) && slices.Equal(a.Heard, b.Heard) }
	return slices.Equal(o.Keys, other.Keys) && slices.EqualFunc(o.Sigs, other.Sigs, same)
}

// SignedBy reports whether the order holds an admin's signature.
func (o Order) SignedBy(admin wire.Key) bool {
	return slices.ContainsFunc(o.Sigs, func(s Signature) bool { return s.Admin == admin })
}

// With returns the order with some signatures in place of their admins' others, in order of admin.
func (o Order) With(sigs []Signature) Order {
	o.Sigs = slices.Concat(sigs, o.Sigs)
	lists.SortStable(o.Sigs, func(a, b Signature) int { return a.Admin.Compare(b.Admin) })
	o.Sigs = slices.CompactFunc(o.Sigs, func(a, b Signature) bool { return a.Admin == b.Admin })
	return o
}

// Without returns the order less an admin's signature.
func (o Order) Without(admin wire.Key) Order {
	o.Sigs = lists.Filter(o.Sigs, func(s Signature) bool { return s.Admin != admin })
	return o
}

// Plain reports whether the order names no withdrawal.
func (o Order) Plain() bool { return lists.Every(o.Sigs, Signature.Plain) }

// SignersOf returns the admins of some signatures, in order.
func SignersOf(sigs []Signature) []wire.Key {
	admins := make([]wire.Key, len(sigs))
	for i, s := range sigs {
		admins[i] = s.Admin
	}
	return lists.SortedSet(admins)
}

// CheckShape refuses an order that is empty, out of order or too long.
func (o Order) CheckShape() error {
	counted := len(o.Sigs) > 0 && len(o.Sigs) <= MaxSignatures
	if !counted || len(o.Keys) == 0 || !lists.Ascending(o.Keys) {
		return fmt.Errorf("%w: a removal order holds keys, in order, and 1 to %d signatures", wire.ErrMalformed, MaxSignatures)
	}
	if len(o.Keys) > MaxKeys {
		return fmt.Errorf("%w: a removal order names at most %d keys, so that it fits a message", wire.ErrOversized, MaxKeys)
	}
	return nil
}
