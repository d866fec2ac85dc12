package wire

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"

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
	}.UserBufferEncMode())
	decoder     = newDecoder(cbor.ExtraDecErrorUnknownField)
	openDecoder = newDecoder(cbor.ExtraDecErrorNone)
)

func newDecoder(refuses cbor.ExtraDecErrorCond) cbor.DecMode {
	return must(cbor.DecOptions{
		DupMapKey:         cbor.DupMapKeyEnforcedAPF,
		IndefLength:       cbor.IndefLengthForbidden,
		TagsMd:            cbor.TagsForbidden,
		MaxNestedLevels:   MaxNesting,
		MaxArrayElements:  MaxElements,
		ExtraReturnErrors: refuses,
	}.DecMode())
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A generic function is compiled anew for each type, and is resident on every device. So those below
// only make a value, and hand a pointer to it to code that all types share.

// Encode returns the deterministic CBOR form of v (RFC 8949, section 4.2.1).
// It panics on a type that CBOR cannot hold, which is a programming error.
func Encode[T any](v T) []byte { return encode(&v) }

//go:noinline
func encode(v any) []byte { return must(encoder.Marshal(v)) }

// Append is Encode onto dst, which saves copying a large value if dst has room for it.
func Append[T any](dst []byte, v *T) []byte { return appendTo(dst, v) }

func appendTo(dst []byte, v any) []byte {
	out := bytes.NewBuffer(dst)
	return must(out, encoder.MarshalToBuffer(v, out)).Bytes()
}

// Decode is the inverse of Encode. It accepts only the bytes that Encode would
// give, so one value has one hash and no field is silently padded or cut.
func Decode[T any](data []byte) (v T, err error) {
	err = decode(data, &v)
	return v, err
}

func decode(data []byte, v any) error {
	if err := measure(data, reflect.TypeOf(v).Elem()); err != nil {
		return err
	}
	return decodeVouched(data, v)
}

// DecodeVouched is Decode with no bound on memory. It is for data that is known to be the
// encoding of a value once held, by a hash that a quorum signed or the checksum of one's own file.
func DecodeVouched[T any](data []byte) (v T, err error) {
	err = decodeVouched(data, &v)
	return v, err
}

func decodeVouched(data []byte, v any) error {
	if err := decoder.Unmarshal(data, v); err != nil {
		return discard(v, err)
	}
	if !bytes.Equal(appendTo(make([]byte, 0, len(data)), v), data) {
		return discard(v, errors.New("not in canonical form"))
	}
	return nil
}

// discard clears a value that was decoded from malformed data, and returns the refusal.
func discard(v any, cause error) error {
	reflect.ValueOf(v).Elem().SetZero()
	return fmt.Errorf("%w: %w", ErrMalformed, cause)
}

// DecodeUnsigned reads a message that nobody signs, hashes or stores. It ignores
// the fields that it does not know, so that a later release can add some.
func DecodeUnsigned[T any](data []byte) (v T, err error) {
	err = decodeUnsigned(data, &v)
	return v, err
}

func decodeUnsigned(data []byte, v any) error {
	if err := measure(data, reflect.TypeOf(v).Elem()); err != nil {
		return err
	}
	if err := openDecoder.Unmarshal(data, v); err != nil {
		return discard(v, err)
	}
	return nil
}

// A Label separates the uses of a hash or a signature, and carries the version
// of that use, as in "vote/1". It holds no NUL.
type Label string

// begin appends what starts all that is hashed or signed under the label.
func (l Label) begin(b []byte) []byte { return append(append(append(b, "qmesh/"...), l...), 0) }

// Digest hashes v under a label.
func Digest[T any](label Label, v T) Hash { return DigestEncoded(label, Encode(v)) }

// DigestEncoded is the Digest of a value that is encoded already.
func DigestEncoded(label Label, encoded []byte) Hash {
	return sha256.Sum256(append(label.begin(make([]byte, 0, 512)), encoded...))
}
