// Package secret makes, opens and keeps the group secret, from which tunnels
// derive their preshared keys. Each removal brings a fresh one.
//
// The secret is a second line of defence. Excluding a device never depends on it.
package secret

import (
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
)

// MaxOpeners is how many vouchers an envelope may be encrypted to.
const MaxOpeners = 5

// ErrUnopenable refuses an envelope that does not give this key the secret it commits to.
const ErrUnopenable wire.Refusal = "unopenable"

// A Secret is one value of the group secret.
type Secret [32]byte

// Commitment returns the hash by which the log names s.
func (s Secret) Commitment() wire.Hash { return wire.Digest("secret/1", s) }

// A Box is a secret encrypted to one voucher.
type Box struct {
	_      struct{} `cbor:",toarray"`
	To     wire.Key
	Sealed [80]byte // HPKE: the encapsulated key, the secret, the tag
}

// An Envelope commits to a secret and carries it to a few vouchers.
type Envelope struct {
	Commitment wire.Hash `cbor:"1,keyasint"`
	Boxes      []Box     `cbor:"2,keyasint,omitzero"`
}

// Make returns an envelope with a fresh secret, which the caller never sees.
// The vouchers are those that remain after the removal, less any barred ones.
// Make picks up to MaxOpeners of them, differently each time.
func Make(scope wire.Scope, vouchers []wire.Key) (Envelope, error) {
	var s Secret
	_, _ = rand.Read(s[:]) // never fails
	return Wrap(scope, s, vouchers)
}

// Wrap is Make for a given secret.
func Wrap(scope wire.Scope, s Secret, vouchers []wire.Key) (Envelope, error) {
	e := Envelope{Commitment: s.Commitment()}
	rank := func(k wire.Key) wire.Hash {
		return wire.Digest("secret-opener/1", [2]wire.Hash{e.Commitment, wire.Hash(k)})
	}
	openers := slices.SortedFunc(slices.Values(vouchers), func(a, b wire.Key) int { return rank(a).Compare(rank(b)) })
	for _, to := range openers[:min(len(openers), MaxOpeners)] {
		sealed, err := encrypt(scope, s, to)
		if err != nil {
			return Envelope{}, fmt.Errorf("encrypt the group secret to %s: %w", to.Short(), err)
		}
		e.Boxes = append(e.Boxes, Box{To: to, Sealed: [80]byte(sealed)})
	}
	return e, nil
}

func encrypt(scope wire.Scope, s Secret, to wire.Key) ([]byte, error) {
	exchange, err := to.Exchange()
	if err != nil {
		return nil, err
	}
	public, err := hpke.NewDHKEMPublicKey(exchange)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(public, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), binding(scope, s.Commitment()), s[:])
}

// binding ties a box to one log and one commitment.
func binding(scope wire.Scope, commitment wire.Hash) []byte {
	return wire.Message(scope, "secret-box/1", commitment)
}

// Check refuses an envelope that is past the limits.
func (e Envelope) Check() error {
	if len(e.Boxes) > MaxOpeners {
		return fmt.Errorf("%w: a group secret for %d vouchers, at most %d", wire.ErrOversized, len(e.Boxes), MaxOpeners)
	}
	return nil
}

func (e Envelope) openers() []wire.Key {
	keys := make([]wire.Key, len(e.Boxes))
	for i, box := range e.Boxes {
		keys[i] = box.To
	}
	return keys
}

// Open decrypts the box addressed to self and checks it against the commitment.
func (e Envelope) Open(scope wire.Scope, self wire.Key, exchange *ecdh.PrivateKey) (Secret, error) {
	i := slices.Index(e.openers(), self)
	if i < 0 || exchange == nil {
		return Secret{}, fmt.Errorf("%w: not addressed to %s", ErrUnopenable, self.Short())
	}
	private, err := hpke.NewDHKEMPrivateKey(exchange)
	if err != nil {
		return Secret{}, fmt.Errorf("%w: %w", ErrUnopenable, err)
	}
	plain, err := hpke.Open(private, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), binding(scope, e.Commitment), e.Boxes[i].Sealed[:])
	if err != nil {
		return Secret{}, fmt.Errorf("%w: %w", ErrUnopenable, err)
	}
	if s := Secret(plain); s.Commitment() == e.Commitment {
		return s, nil
	}
	return Secret{}, fmt.Errorf("%w: not the secret it commits to", ErrUnopenable)
}

// Kept is how many rotations the membership records, so that a device which
// starts from a checkpoint can check an earlier secret if the last won't open.
const Kept = 4

// A Rotation is an envelope that the log has accepted. Epochs count from 1.
type Rotation struct {
	_        struct{} `cbor:",toarray"`
	Epoch    uint64
	Envelope Envelope
}

// Rotate returns the record of recent rotations, oldest first, after one more.
// It leaves recent unchanged.
func Rotate(recent []Rotation, e Envelope) []Rotation {
	next := Rotation{Epoch: 1, Envelope: e}
	if n := len(recent); n > 0 {
		next.Epoch = recent[n-1].Epoch + 1
	}
	return append(slices.Clone(recent[max(0, len(recent)-Kept+1):]), next)
}
