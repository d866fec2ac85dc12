package receipt

import (
	"fmt"

	"qmesh/internal/base/wire"
)

// A Signed pairs a signature with a key: the barred one in an Offer, and the
// signer's in a Batch.
type Signed struct {
	Key wire.Key
	Sig wire.Sig
	// Times is zero in a log of format 1, whose devices may be unable to read it.
	Times Times
	// List is zero in a receipt for one key.
	List Listing
}

// Times is what a device saw of a barred key, in Unix milliseconds by its own clock.
type Times struct {
	_ struct{} `cbor:",toarray"`
	// Barred is a time by which its gate had closed.
	Barred int64
	// Last is when it last accepted a packet from the key, or 0 if it knows of none. It has missed none since Started.
	Last int64
	// Started is when its daemon started, or an earlier start if its journal of visits has no gap since then.
	Started int64
}

// LastIsABound reports whether the device may have accepted a later packet than Last, in a time that it has no record of.
func (t Times) LastIsABound() bool { return t.Last != 0 && t.Last < t.Started }

type (
	untimed struct {
		_   struct{} `cbor:",toarray"`
		Key wire.Key
		Sig wire.Sig
	}
	timed struct {
		_     struct{} `cbor:",toarray"`
		Key   wire.Key
		Sig   wire.Sig
		Times Times
	}
	listed struct {
		_          struct{} `cbor:",toarray"`
		Key        wire.Key
		Sig        wire.Sig
		Times      Times
		Root       wire.Hash
		Seen, Path []byte
	}
)

// MarshalCBOR leaves out a listing or times that are zero.
func (s Signed) MarshalCBOR() ([]byte, error) {
	if l := s.List; l != (Listing{}) {
		return wire.Encode(listed{Key: s.Key, Sig: s.Sig, Times: s.Times, Root: l.Root, Seen: []byte(l.Seen), Path: []byte(l.Path)}), nil
	}
	if s.Times == (Times{}) {
		return wire.Encode(untimed{Key: s.Key, Sig: s.Sig}), nil
	}
	return wire.Encode(timed{Key: s.Key, Sig: s.Sig, Times: s.Times}), nil
}

// UnmarshalCBOR is the inverse of MarshalCBOR.
func (s *Signed) UnmarshalCBOR(data []byte) error {
	const pair, six = 0x82, 0x86 // start arrays of those lengths
	switch {
	case len(data) > 0 && data[0] == pair:
		u, err := wire.Decode[untimed](data)
		*s = Signed{Key: u.Key, Sig: u.Sig}
		return err
	case len(data) > 0 && data[0] == six:
		l, err := wire.Decode[listed](data)
		*s = Signed{l.Key, l.Sig, l.Times, Listing{l.Root, string(l.Seen), string(l.Path)}}
		if err == nil && len(l.Seen) > maxSeen*hintSize {
			return fmt.Errorf("%w: a receipt leaves out at most %d keys of its list", wire.ErrOversized, maxSeen)
		}
		return err
	}
	t, err := wire.Decode[timed](data)
	*s = Signed{Key: t.Key, Sig: t.Sig, Times: t.Times}
	return err
}

// statement returns what a receipt for a barred key signs.
func (s Signed) statement(scope wire.Scope, barred wire.Key) []byte {
	switch {
	case s.List != Listing{}:
		return wire.Message(scope, "receipt/3", listed{Times: s.Times, Root: s.List.Root, Seen: []byte(s.List.Seen)})
	case s.Times == Times{}:
		return wire.Message(scope, "receipt/1", barred)
	}
	return wire.Message(scope, "receipt/2", timed{Key: barred, Times: s.Times})
}

func (s Signed) signed(scope wire.Scope, device wire.Signer, barred wire.Key) (_ Signed, err error) {
	s.Key = device.Public()
	s.Sig, err = device.Sign(s.statement(scope, barred))
	return s, err
}

// Sign makes a device's receipt for a barred key, under the device's own key.
func Sign(scope wire.Scope, device wire.Signer, barred wire.Key, times Times) (Signed, error) {
	return Signed{Times: times}.signed(scope, device, barred)
}

func (c *Service) times(barred wire.Key) Times {
	if c.facts.Times == nil || c.facts.Roster.Format() < 2 {
		return Times{}
	}
	return c.facts.Times(barred)
}

func (c *Service) sign(barred wire.Key) (Signed, error) {
	return Sign(c.scope, c.self, barred, c.times(barred))
}

// under returns the same receipt under the other of its two keys.
func (s Signed) under(key wire.Key) Signed {
	s.Key = key
	return s
}
