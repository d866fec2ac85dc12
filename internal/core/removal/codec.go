package removal

import (
	"cmp"
	"math"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// Orders are read by hand. A device meets one with cold caches, and reflection then takes longer than a signature does.

// The least bytes of each item.
const (
	keyBytes       = 2 + len(wire.Key{})
	serialBytes    = 2 + keyBytes
	signatureBytes = 5 + 2 + len(wire.Sig{})
)

// MinOrderBytes is the size of the smallest order.
const MinOrderBytes = 3 + keyBytes + signatureBytes

// The number of fields in each form of a signature.
const (
	plainFields, heardFields  = 2, 3 // format 3: admin, signature, heard
	namedFields, reasonFields = 5, 7 // authority, admin's place in it, signature, time, heard, reason, its signature
)

// authorities holds those that a certificate has spelt out so far. It gives each again by its place.
// Outside a certificate it is nil, and every signature spells out its own.
type authorities []*Authority

func (seen *authorities) read(r *wire.Reader) *Authority {
	a := new(Authority)
	if !r.AtArray() {
		if place := r.Uint(); r.Require(seen != nil && place < uint64(len(*seen))) {
			a = (*seen)[place]
		}
		return a
	}
	r.Require(r.Array(1) == 3)
	a.Position, a.K = r.Uint(), int(min(r.Uint(), math.MaxInt16))
	a.Admins = readKeys(r)
	if r.Require(a.Position <= MaxPosition && a.Check() == nil) && seen != nil {
		r.Require(len(*seen) < MaxSignatures && !slices.ContainsFunc(*seen, a.Equal))
		*seen = append(*seen, a)
	}
	return a
}

func (seen *authorities) append(b []byte, a *Authority) []byte {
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

// Read decodes an order. The reader keeps most errors.
func (o *Order) Read(r *wire.Reader) error { return o.read(r, nil) }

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
		return s.Heard.CheckShape()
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
	return s.Heard.CheckShape()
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
	if s.Unnamed() {
		fields, heard := plainFields, []byte(nil)
		if !s.Plain() {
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

// Read decodes a certificate. The reader keeps most errors.
func (c *Certificate) Read(r *wire.Reader) (err error) {
	var seen authorities
	*c = make(Certificate, r.Array(MinOrderBytes))
	for i := range *c {
		err = cmp.Or(err, (*c)[i].read(r, &seen))
	}
	return err
}

// Encode returns the certificate's CBOR.
func (c Certificate) Encode() []byte {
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
func (c Certificate) MarshalCBOR() ([]byte, error) { return c.Encode(), nil }

// UnmarshalCBOR is the inverse of MarshalCBOR.
func (c *Certificate) UnmarshalCBOR(data []byte) error {
	r := wire.NewReader(data)
	err := c.Read(r)
	return cmp.Or(r.Close(), err)
}
