package chain_test

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

func someOrder(t *rapid.T) (o chain.Order) {
	for i := range rapid.IntRange(1, 30).Draw(t, "keys") {
		o.Keys = append(o.Keys, wire.Key{byte(i)})
	}
	for i := range rapid.IntRange(1, 6).Draw(t, "signatures") {
		s := chain.Signature{Admin: wire.Key{byte(i)}, Sig: wire.Sig{byte(i)}}
		for j := range rapid.IntRange(0, 2).Draw(t, "heard") {
			s.Heard = append(s.Heard, chain.Serial{Admin: wire.Key{byte(j)}, Serial: rapid.Uint64().Draw(t, "serial")})
		}
		o.Sigs = append(o.Sigs, s)
	}
	return o
}

// A lane passes a message on as it came, so it must take only the bytes that Encode gives.
func TestReadOrdersAgreesWithTheLibrary(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		b := chain.Bundle{Log: wire.Hash{1}, Orders: rapid.SliceOfN(rapid.Custom(someOrder), 1, 3).Draw(t, "orders")}
		data := wire.Encode(b)
		if got, more, err := chain.ReadOrders(data); err != nil || more || !slices.EqualFunc(got.Orders, b.Orders, chain.Order.Equal) {
			t.Fatalf("read %v, %v: %v", got, more, err)
		}
		if keys := b.Orders[0].Keys; chain.RemovalID(keys) != wire.Digest("removal/1", keys) {
			t.Fatal("a removal has another id")
		}
		flip := byte(1) << rapid.IntRange(0, 7).Draw(t, "bit")
		for i := range min(len(data), 400) {
			bad := bytes.Clone(data)
			bad[i] ^= flip
			if got, more, err := chain.ReadOrders(bad); err == nil && !more && !bytes.Equal(wire.Encode(got), bad) {
				t.Fatalf("took a change to byte %d, which Encode would not give", i)
			}
			if _, _, err := chain.ReadOrders(data[:i]); err == nil {
				t.Fatalf("took the first %d bytes", i)
			}
		}
		b.Leases = []byte{1}
		if got, more, err := chain.ReadOrders(wire.Encode(b)); err != nil || !more || len(got.Orders) != len(b.Orders) {
			t.Fatalf("with another field, read %v, %v: %v", got, more, err)
		}
	})
}

func TestAGoodSignatureIsVerifiedOnceAndABadOneAlways(t *testing.T) {
	t.Parallel()
	org, verified := chaintest.New(chaintest.Spec{Seed: 1, Admins: 3, Devices: chaintest.Clinics(1, 2)}), 0
	scope := chain.RememberOrders(wire.Scope{Log: org.Scope.Log, Scheme: func(claims []wire.Claim) bool {
		verified += len(claims)
		return org.Scope.Verify(claims...)
	}})
	var orders []chain.Order
	for i := range 500 {
		o, err := chain.SignOrder(org.Scope, org.Admins[0], []wire.Key{{byte(i), byte(i >> 8)}}, make([]chain.Serial, i%2)...)
		if err != nil {
			t.Fatal(err)
		}
		orders = append(orders, o)
	}
	for _, o := range slices.Repeat(orders, 2) {
		if err := o.Verify(scope); err != nil {
			t.Fatal(err)
		}
	}
	if verified != len(orders) {
		t.Errorf("%d signatures took %d checks", len(orders), verified)
	}
	moved := chain.Order{Keys: orders[0].Keys, Sigs: orders[2].Sigs}
	for range 2 {
		if moved.Verify(scope) == nil {
			t.Error("a signature against one key passed for another")
		}
	}
}
