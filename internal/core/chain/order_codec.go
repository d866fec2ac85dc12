package chain

import (
	"cmp"

	"qmesh/internal/base/wire"
)

// Orders are read by hand. A device meets one with cold caches, and reflection then takes longer than a signature does.

// The least bytes of each item.
const (
	keyBytes       = 2 + len(wire.Key{})
	serialBytes    = 2 + keyBytes
	signatureBytes = 1 + keyBytes + 2 + len(wire.Sig{})
	orderBytes     = 3 + keyBytes + signatureBytes
)

// EncodeUrgent returns the CBOR of a bundle that holds only orders and proofs. It states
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
	urgent := Bundle{Log: b.Log, Locks: b.qualification(), Orders: b.Orders, Proofs: b.Proofs}
	if b.Trail != nil {
		urgent.Under = b.Trail.From
	}
	return urgent, err
}

// ReadOrders is a quick DecodeUrgent for all but Proofs. It passes over
// any other field without judging it, and reports whether there was more than Log and Orders.
func ReadOrders(data []byte) (b Bundle, more bool, err error) {
	const logField, locksField, ordersField, trailField = 1, 6, 7, 10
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
			b.Orders = make([]Order, r.Array(orderBytes))
			r.Require(len(b.Orders) > 0)
			for i := range b.Orders {
				err = cmp.Or(err, b.Orders[i].read(r))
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

func (o *Order) read(r *wire.Reader) (err error) {
	r.Require(r.Array(1) == 2)
	o.Keys = make([]wire.Key, r.Array(keyBytes))
	for i := range o.Keys {
		r.Bytes(o.Keys[i][:])
	}
	o.Sigs = make([]Signature, r.Array(signatureBytes))
	for i := range o.Sigs {
		err = cmp.Or(err, o.Sigs[i].read(r))
	}
	return err
}

// read leaves to the reader all but the errors of Heard's shape.
func (s *Signature) read(r *wire.Reader) error {
	fields := r.Array(1)
	r.Bytes(s.Admin[:])
	r.Bytes(s.Sig[:])
	if s.Heard = nil; fields == 2 {
		return nil
	}
	s.Heard = make(Heard, r.Array(serialBytes))
	r.Require(fields == 3 && len(s.Heard) > 0)
	for i := range s.Heard {
		r.Require(r.Array(1) == 2)
		r.Bytes(s.Heard[i].Admin[:])
		s.Heard[i].Serial = r.Uint()
	}
	return s.Heard.checkShape()
}

// UnmarshalCBOR is the inverse of MarshalCBOR.
func (s *Signature) UnmarshalCBOR(data []byte) error {
	r := wire.NewReader(data)
	err := s.read(r)
	return cmp.Or(r.Close(), err)
}

// MarshalCBOR leaves out an empty Heard.
func (s Signature) MarshalCBOR() ([]byte, error) {
	fields, heard := 2, []byte(nil)
	if !s.plain() {
		fields, heard = 3, wire.Encode(s.Heard)
	}
	b := wire.AppendArray(make([]byte, 0, signatureBytes+len(heard)), fields)
	return append(wire.AppendBytes(wire.AppendBytes(b, s.Admin[:]), s.Sig[:]), heard...), nil
}
