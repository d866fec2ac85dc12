package wire

import (
	"bytes"
	"cmp"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"

	"filippo.io/edwards25519"
)

// A Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [32]byte

// A Key is the Ed25519 public key that identifies an admin or a device.
type Key [32]byte

// A TunnelKey is a WireGuard public key.
type TunnelKey [32]byte

// TunnelKeyOf returns the public half of a WireGuard key.
func TunnelKeyOf(private *ecdh.PrivateKey) TunnelKey { return TunnelKey(private.PublicKey().Bytes()) }

// A Sig is an Ed25519 signature.
type Sig [64]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }
func (k Key) String() string  { return Hash(k).String() }

// Short returns the prefix that people see and type.
func (h Hash) Short() string { return hex.EncodeToString(h[:6]) }

// Short returns the prefix that people see and type.
func (k Key) Short() string { return Hash(k).Short() }

// Matches reports whether text is the key, or a start of it no shorter than Short.
func (k Key) Matches(text string) bool {
	return len(text) >= len(k.Short()) && strings.HasPrefix(k.String(), text)
}

// Compare orders hashes bytewise.
func (h Hash) Compare(o Hash) int { return bytes.Compare(h[:], o[:]) }

// Compare orders keys bytewise.
func (k Key) Compare(o Key) int {
	if a, b := binary.BigEndian.Uint64(k[:]), binary.BigEndian.Uint64(o[:]); a != b {
		return cmp.Compare(a, b)
	}
	return bytes.Compare(k[:], o[:])
}

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return Hash(k).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	if err != nil || len(b) != len(h) {
		return fmt.Errorf("%w: want 64 hexadecimal digits", ErrMalformed)
	}
	*h = Hash(b)
	return nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error { return (*Hash)(k).UnmarshalText(text) }

// The CBOR library copies a bare array byte by byte, through reflection. These
// methods give the same encoding in a fraction of the time.

// MarshalBinary implements encoding.BinaryMarshaler.
func (h Hash) MarshalBinary() ([]byte, error) { return h[:], nil }

// MarshalBinary implements encoding.BinaryMarshaler.
func (k Key) MarshalBinary() ([]byte, error) { return k[:], nil }

// MarshalBinary implements encoding.BinaryMarshaler.
func (s Sig) MarshalBinary() ([]byte, error) { return s[:], nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (h *Hash) UnmarshalBinary(data []byte) error { return fill(h[:], data) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (k *Key) UnmarshalBinary(data []byte) error { return fill(k[:], data) }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (s *Sig) UnmarshalBinary(data []byte) error { return fill(s[:], data) }

func fill(array, data []byte) error {
	if len(data) != len(array) {
		return fmt.Errorf("%d bytes where %d belong", len(data), len(array))
	}
	copy(array, data)
	return nil
}

// Check refuses a key that is not on the curve, or for which anyone can sign.
func (k Key) Check() error {
	_, err := k.point()
	return err
}

func (k Key) point() (*edwards25519.Point, error) {
	p, err := new(edwards25519.Point).SetBytes(k[:])
	if err != nil || new(edwards25519.Point).MultByCofactor(p).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return nil, fmt.Errorf("%w: %s is not a usable Ed25519 key", ErrMalformed, k.Short())
	}
	return p, nil
}

// Exchange returns the X25519 form of k, for encrypting to its holder.
func (k Key) Exchange() (*ecdh.PublicKey, error) {
	p, err := k.point()
	if err != nil {
		return nil, err
	}
	return ecdh.X25519().NewPublicKey(p.BytesMontgomery())
}

// A PrivateKey is an Ed25519 key held in memory. It is a Signer.
type PrivateKey ed25519.PrivateKey

// KeyFromSeed expands a seed into a key.
func KeyFromSeed(seed [32]byte) PrivateKey { return PrivateKey(ed25519.NewKeyFromSeed(seed[:])) }

// Public returns the public half.
func (p PrivateKey) Public() Key { return Key(p[ed25519.SeedSize:]) }

// Sign never fails.
func (p PrivateKey) Sign(message []byte) (Sig, error) {
	return Sig(ed25519.Sign(ed25519.PrivateKey(p), message)), nil
}

// Exchange returns the private half of Public().Exchange().
func (p PrivateKey) Exchange() *ecdh.PrivateKey {
	scalar := sha512.Sum512(p[:ed25519.SeedSize])
	return must(ecdh.X25519().NewPrivateKey(scalar[:32]))
}
