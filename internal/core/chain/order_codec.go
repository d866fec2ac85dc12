package chain

import (
	"cmp"
	"math"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
)

// Orders are read by hand. A device meets one with cold caches, and reflection then takes longer than a signature does.

// The least bytes of each item.
const (
	keyBytes       = 2 + len(wire.Key{})
	serialBytes    = 2 + keyBytes
	signatureBytes = 5 + 2 + len(wire.Sig{})
	orderBytes     = 3 + keyBytes + signatureBytes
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
			b.Orders = make([]Order, r.Array(orderBytes))
			r.Require(len(b.Orders) > 0)
			for i := range b.Orders {
				err = cmp.Or(err, b.Orders[i].read(r, nil))
			}
		case removalsField:
			b.Removals = make([]RemovalCertificate, r.Array(orderBytes))
			r.Require(len(b.Removals) > 0)
			for i := range b.Removals {
				err = cmp.Or(err, b.Removals[i].read(r))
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

// The number of fields in each form of a signature.
const (
	plainFields, heardFields  = 2, 3 // format 3: admin, signature, heard
	namedFields, reasonFields = 5, 7 // authority, admin's place in it, signature, time, heard, reason, its signature
)

// authorities holds those that a certificate has spelt out so far. It gives each again by its place.
// Outside a certificate it is nil, and every signature spells out its own.
type authorities []*removal.Authority

func (seen *authorities) read(r *wire.Reader) *removal.Authority {
	a := new(removal.Authority)
	if !r.AtArray() {
		if place := r.Uint(); r.Require(seen != nil && place < uint64(len(*seen))) {
			a = (*seen)[place]
		}
		return a
	}
	r.Require(r.Array(1) == 3)
	a.Position, a.K = r.Uint(), int(min(r.Uint(), math.MaxInt16))
	a.Admins = readKeys(r)
	if r.Require(a.Position <= maxPosition && a.Check() == nil) && seen != nil {
		r.Require(len(*seen) < maxOrderSigs && !slices.ContainsFunc(*seen, a.Equal))
		*seen = append(*seen, a)
	}
	return a
}

func (seen *authorities) append(b []byte, a *removal.Authority) []byte {
	if seen != nil {
		if place := slices.IndexFunc(*seen, a.Equal); place >= 0 {
			return wire.Append(b, &place)
		}
		*seen = append(*seen, a)
	}
	return wire.Append(b, a)
}

func readKeys(r *wire.Reader) []wire.Key {
	keys := make([]wire.Key, r.Array(keyBytes))
	for i := range keys {
		r.Bytes(keys[i][:])
	}
	return keys
}

func (o *Order) read(r *wire.Reader, seen *authorities) (err error) {
	r.Require(r.Array(1) == 2)
	o.Keys = readKeys(r)
	o.Sigs = make([]Signature, r.Array(signatureBytes))
	for i := range o.Sigs {
		err = cmp.Or(err, o.Sigs[i].read(r, seen))
	}
	return err
}

// read leaves to the reader all but the errors of Heard's shape.
func (s *Signature) read(r *wire.Reader, seen *authorities) error {
	*s = Signature{}
	fields := r.Array(1)
	if fields < namedFields {
		r.Bytes(s.Admin[:])
		if r.Bytes(s.Sig[:]); fields != plainFields {
			s.Heard = readHeard(r)
			r.Require(fields == heardFields && len(s.Heard) > 0)
		}
		return s.Heard.checkShape()
	}
	s.Under = seen.read(r)
	if place := r.Uint(); r.Require(place < uint64(len(s.Under.Admins))) {
		s.Admin = s.Under.Admins[place]
	}
	r.Bytes(s.Sig[:])
	at := r.Uint()
	r.Require(at <= math.MaxUint32)
	if s.Time, s.Heard = uint32(at), readHeard(r); fields != namedFields {
		s.Reason = &Reason{Text: string(r.Text())}
		r.Bytes(s.Reason.Sig[:])
		r.Require(fields == reasonFields && s.Reason.Text != "" && len(s.Reason.Text) <= roster.MaxReason)
	}
	return s.Heard.checkShape()
}

func readHeard(r *wire.Reader) (heard Heard) {
	for range r.Array(serialBytes) {
		var word Serial
		r.Require(r.Array(1) == 2)
		r.Bytes(word.Admin[:])
		word.Serial = r.Uint()
		heard = append(heard, word)
	}
	return heard
}

func (s Signature) append(b []byte, seen *authorities) []byte {
	if s.unnamed() {
		fields, heard := plainFields, []byte(nil)
		if !s.plain() {
			fields, heard = heardFields, wire.Encode(s.Heard)
		}
		return append(wire.AppendBytes(wire.AppendBytes(wire.AppendArray(b, fields), s.Admin[:]), s.Sig[:]), heard...)
	}
	fields, reason := namedFields, []byte(nil)
	if s.Reason != nil {
		fields, reason = reasonFields, wire.AppendBytes(wire.Encode(s.Reason.Text), s.Reason.Sig[:])
	}
	place, _ := s.Under.Index(s.Admin)
	b = wire.Append(seen.append(wire.AppendArray(b, fields), s.Under), &place)
	b = wire.Append(wire.Append(wire.AppendBytes(b, s.Sig[:]), &s.Time), &s.Heard)
	return append(b, reason...)
}

// MarshalCBOR gives a signature the shortest of its forms.
func (s Signature) MarshalCBOR() ([]byte, error) {
	return s.append(make([]byte, 0, 2*signatureBytes), nil), nil
}

// UnmarshalCBOR is the inverse of MarshalCBOR.
func (s *Signature) UnmarshalCBOR(data []byte) error {
	r := wire.NewReader(data)
	err := s.read(r, nil)
	return cmp.Or(r.Close(), err)
}

func (c *RemovalCertificate) read(r *wire.Reader) (err error) {
	var seen authorities
	*c = make(RemovalCertificate, r.Array(orderBytes))
	for i := range *c {
		err = cmp.Or(err, (*c)[i].read(r, &seen))
	}
	return err
}

func (c RemovalCertificate) encode() []byte {
	var seen authorities
	b := wire.AppendArray(make([]byte, 0, 1<<10), len(c))
	for _, o := range c {
		b = wire.AppendArray(wire.AppendArray(slices.Grow(b, len(o.Keys)*keyBytes), 2), len(o.Keys))
		for i := range o.Keys {
			b = wire.AppendBytes(b, o.Keys[i][:])
		}
		b = wire.AppendArray(b, len(o.Sigs))
		for _, s := range o.Sigs {
			b = s.append(b, &seen)
		}
	}
	return b
}

// MarshalCBOR spells out each authority once, so that a certificate against one device fits a datagram.
func (c RemovalCertificate) MarshalCBOR() ([]byte, error) { return c.encode(), nil }

// UnmarshalCBOR is the inverse of MarshalCBOR.
func (c *RemovalCertificate) UnmarshalCBOR(data []byte) error {
	r := wire.NewReader(data)
	err := c.read(r)
	return cmp.Or(r.Close(), err)
}
