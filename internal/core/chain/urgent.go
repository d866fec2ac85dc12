package chain

import (
	"cmp"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/removal/format3"
)

// EncodeUrgent returns the CBOR of a bundle that holds only orders, certificates and proofs. It states
// Under as an empty Trail from there, a field that every release reads and passes over.
func (b Bundle) EncodeUrgent() []byte {
	if b.Under > 0 {
		b.Trail = &Trail{From: b.Under}
	}
	return wire.Encode(b)
}

// DecodeUrgent is the inverse of EncodeUrgent, and leaves out any other object.
func DecodeUrgent(data []byte) (Bundle, error) {
	b, err := wire.Decode[Bundle](data)
	urgent := Bundle{Log: b.Log, Locks: b.qualification(), Orders: b.Orders, Removals: b.Removals, Proofs: b.Proofs}
	if b.Trail != nil {
		urgent.Under = b.Trail.From
	}
	return urgent, err
}

// ReadOrders is a quick DecodeUrgent for all but Proofs. It passes over
// any other field without judging it, and reports whether there was more than Log, Orders and Removals.
func ReadOrders(data []byte) (b Bundle, more bool, err error) {
	const logField, locksField, ordersField, trailField, removalsField = 1, 6, 7, 10, 40
	r := wire.NewReader(data)
	var least uint64
	for range r.Map() {
		field := r.Uint()
		r.Require(field >= least)
		least = field + 1
		switch field {
		case logField:
			r.Bytes(b.Log[:])
			r.Require(b.Log != wire.Hash{})
		case ordersField:
			b.Orders = make([]Order, r.Array(removal.MinOrderBytes))
			r.Require(len(b.Orders) > 0)
			for i := range b.Orders {
				err = cmp.Or(err, b.Orders[i].Read(r))
			}
		case removalsField:
			b.Removals = make([]RemovalCertificate, r.Array(removal.MinOrderBytes))
			r.Require(len(b.Removals) > 0)
			for i := range b.Removals {
				err = cmp.Or(err, b.Removals[i].Read(r))
			}
		case locksField:
			b.Locks, _ = wire.Decode[[]Certificate](r.Item()) // a bad one states nothing
			b.Locks, more = b.qualification(), true
		case trailField:
			trail, _ := wire.Decode[Trail](r.Item()) // likewise
			b.Under, more = trail.From, true
		default:
			r.Item()
			more = true
		}
	}
	if err = cmp.Or(r.Close(), err); err != nil {
		return Bundle{}, false, err
	}
	return b, more, nil
}

// A Judge says what a bundle removes by itself. It needs no ledger, so any goroutine may use it.
type Judge struct {
	judges *removal.Judges
	// legacy judges the orders of format 3. It is nil once the log has switched.
	legacy *format3.Rule
}

// Bars returns the keys that a bundle removes, in order, apart from those that are barred already, and the part of it that shows so.
// It passes over a certificate that is not valid here, and stops at a bad signature.
func (j *Judge) Bars(scope wire.Scope, b Bundle, barred func(wire.Key) bool) (keys []wire.Key, proof Bundle, err error) {
	if proof.Log = scope.Log; j.legacy != nil {
		if keys, proof.Orders, err = j.legacy.Follows(scope, b.Orders, b.qualifier(), barred); err != nil {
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
		proof = proof.qualified(j.legacy, gone)
	}
	return keys, proof, nil
}

// Spent reports whether every key is barred that the bundle's orders name, or its certificates remove.
func (b Bundle) Spent(barred func(wire.Key) bool) bool {
	return lists.Every(b.Orders, func(o Order) bool { return lists.Every(o.Keys, barred) }) &&
		lists.Every(b.Removals, func(c RemovalCertificate) bool { return lists.Every(c.Keys(), barred) })
}
