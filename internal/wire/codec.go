// Package wire holds what every signed or stored object shares: the canonical
// encoding, keys, signatures and the named reasons for refusing input.
package wire

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// Limits on any one decoded object. Callers bound the bytes that they read.
const (
	MaxNesting  = 16
	MaxElements = 1 << 20
)

var (
	encoder = must(cbor.EncOptions{
		Sort:          cbor.SortCoreDeterministic,
		IndefLength:   cbor.IndefLengthForbidden,
		NilContainers: cbor.NilContainerAsEmpty,
		TagsMd:        cbor.TagsForbidden,
	}.EncMode())
	decoder = must(cbor.DecOptions{
		DupMapKey:         cbor.DupMapKeyEnforcedAPF,
		IndefLength:       cbor.IndefLengthForbidden,
		TagsMd:            cbor.TagsForbidden,
		MaxNestedLevels:   MaxNesting,
		MaxArrayElements:  MaxElements,
		ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
	}.DecMode())
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Encode returns the deterministic CBOR form of v (RFC 8949, section 4.2.1).
// It panics on a type that CBOR cannot hold, which is a programming error.
func Encode[T any](v T) []byte {
	return must(encoder.Marshal(v))
}

// Decode is the inverse of Encode. It accepts only the bytes that Encode would
// give, so one value has one hash and no field is silently padded or cut.
func Decode[T any](data []byte) (T, error) {
	var v, zero T
	if inflates[T](data) {
		return zero, fmt.Errorf("%w: it would take far more memory than its %d bytes", ErrOversized, len(data))
	}
	if err := decoder.Unmarshal(data, &v); err != nil {
		return zero, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if !bytes.Equal(Encode(v), data) {
		return zero, fmt.Errorf("%w: not in canonical form", ErrMalformed)
	}
	return v, nil
}

// A Label separates the uses of a hash or a signature, and carries the version
// of that use, as in "vote/1". It holds no NUL.
type Label string

func labelled[T any](label Label, prefix []byte, v T) []byte {
	return bytes.Join([][]byte{[]byte("qmesh/"), []byte(label), {0}, prefix, Encode(v)}, nil)
}

// Digest hashes v under a label.
func Digest[T any](label Label, v T) Hash {
	return sha256.Sum256(labelled(label, nil, v))
}
