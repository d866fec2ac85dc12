package wire

import (
	"encoding/binary"
	"fmt"
	"math"
	"unicode/utf8"
)

// CBOR's major types.
const (
	majorUint  = 0
	majorBytes = 2
	majorText  = 3
	majorArray = 4
	majorMap   = 5
)

// A Reader takes canonical CBOR apart one item at a time, for the lists that are
// too long for Decode's reflection and second encoding. After a failure it yields
// zeros, so the caller need only check Close.
type Reader struct {
	rest   []byte
	failed bool
	// short means that it failed for want of more input.
	short bool
}

// NewReader reads data. What it returns points into data.
func NewReader(data []byte) *Reader { return &Reader{rest: data} }

// Require fails the reader unless ok.
func (r *Reader) Require(ok bool) bool {
	if !ok {
		r.rest, r.failed = nil, true
	}
	return ok
}

// need is Require for the input being long enough.
func (r *Reader) need(bytes uint64) bool {
	enough := bytes <= uint64(len(r.rest))
	r.short = r.short || !enough && !r.failed
	return r.Require(enough)
}

// Close reports whether all the input was read, and all was as required.
func (r *Reader) Close() error {
	if r.failed || len(r.rest) > 0 {
		return fmt.Errorf("%w: not the canonical form of what belongs here", ErrMalformed)
	}
	return nil
}

// Mark returns the place that the reader has got to.
func (r *Reader) Mark() []byte { return r.rest }

// Since returns what was read after a Mark.
func (r *Reader) Since(mark []byte) []byte { return mark[:len(mark)-len(r.rest)] }

func (r *Reader) take(n uint64) (taken []byte) {
	if r.need(n) {
		taken, r.rest = r.rest[:n:n], r.rest[n:]
	}
	return taken
}

// head reads an item's type and its argument, which must be in its shortest form.
func (r *Reader) head() (major byte, n uint64) {
	if !r.need(1) {
		return 0, 0
	}
	major, n, r.rest = r.rest[0]>>5, uint64(r.rest[0]&31), r.rest[1:]
	if n < 24 {
		return major, n
	}
	width := uint64(1) << (n - 24)
	n = 0
	for _, b := range r.take(width) {
		n = n<<8 | uint64(b)
	}
	if !r.Require(width <= 8 && n >= 24 && n>>(4*width&^7) > 0) {
		return 0, 0
	}
	return major, n
}

func (r *Reader) expect(want byte) uint64 {
	if rest := r.rest; len(rest) > 1 { // nearly every head has one or two bytes
		if n := rest[0] - want<<5; n < 24 {
			r.rest = rest[1:]
			return uint64(n)
		} else if n == 24 && rest[1] >= 24 {
			r.rest = rest[2:]
			return uint64(rest[1])
		}
	}
	if major, n := r.head(); r.Require(major == want) {
		return n
	}
	return 0
}

// Skip passes over bytes that are not CBOR.
func (r *Reader) Skip(n int) { r.take(uint64(n)) }

// Uint reads a number.
func (r *Reader) Uint() uint64 { return r.expect(majorUint) }

// Bytes reads a byte string of exactly len(into) bytes.
func (r *Reader) Bytes(into []byte) {
	if n := r.expect(majorBytes); r.Require(n == uint64(len(into))) {
		copy(into, r.take(n))
	}
}

// Blob reads a byte string of any length.
func (r *Reader) Blob() []byte { return r.take(r.expect(majorBytes)) }

// Text reads a string.
func (r *Reader) Text() []byte {
	text := r.take(r.expect(majorText))
	r.Require(utf8.Valid(text))
	return text
}

// Item reads one value of any type, and returns its encoding.
func (r *Reader) Item() []byte {
	start := r.Mark()
	for left := uint64(1); left > 0 && r.need(left); left-- {
		switch major, n := r.head(); major {
		case majorBytes, majorText:
			r.take(n)
		case majorArray:
			left += min(n, uint64(len(start)))
		case majorMap:
			left += 2 * min(n, uint64(len(start)))
		}
	}
	return r.Since(start)
}

// ArrayHead returns what stands before the n items of an array.
func ArrayHead(n int) []byte { return AppendArray(nil, n) }

// MapHead returns what stands before the n pairs of a map.
func MapHead(n int) []byte { return appendHead(nil, majorMap, n) }

// AppendArray appends an ArrayHead.
func AppendArray(b []byte, n int) []byte { return appendHead(b, majorArray, n) }

// AppendBytes appends a byte string.
func AppendBytes(b, s []byte) []byte { return append(appendHead(b, majorBytes, len(s)), s...) }

// appendHead takes an n that fits 32 bits.
func appendHead(b []byte, major byte, n int) []byte {
	switch major <<= 5; {
	case n < 24:
		return append(b, major|byte(n))
	case n <= math.MaxUint8:
		return append(b, major|24, byte(n))
	case n <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(b, major|25), uint16(n))
	}
	return binary.BigEndian.AppendUint32(append(b, major|26), uint32(n))
}

// AtArray reports whether the next value is an array.
func (r *Reader) AtArray() bool { return r.need(1) && r.rest[0]>>5 == majorArray }

// Array returns the number of items that follow. It fails if the input is too short
// for that many of at least size bytes, so it is safe to make room for them.
func (r *Reader) Array(size int) int { return r.count(majorArray, size) }

// Map returns the number of pairs that follow.
func (r *Reader) Map() int { return r.count(majorMap, 2) }

func (r *Reader) count(major byte, size int) int {
	if n := r.expect(major); r.Require(n <= MaxElements) && r.need(n*uint64(size)) {
		return int(n)
	}
	return 0
}
