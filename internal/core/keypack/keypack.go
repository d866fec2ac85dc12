// Package keypack shortens the lists of keys in a message, for a reader that knows those keys already.
//
// A removal names members, and every device holds the membership. So the first bits of each key are enough, which takes two
// or three bytes in place of 34. The reader gets the very bytes that were packed, or an error. See journal/packing-lists.md.
//
//	packed: 8 bytes of the message's hash, then parts
//	part:   a length, so many bytes of the message, a count, and so many steps from one prefix to the next
//
// Every number is a varint. The steps of a sorted list are small.
package keypack

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"qmesh/internal/base/wire"
)

// Bits is the length of a prefix. Among 100,000 keys, one in 670 shares its prefix with another, and is sent whole.
const Bits = 26

// LeastList is the fewest keys in a row that are packed.
const LeastList = 9

// ErrUnknownKey means that the reader's keys are not the writer's. It says nothing against the writer.
const ErrUnknownKey wire.Refusal = "unknown-key"

// A Prefix is the first Bits of a key.
type Prefix uint32

const prefixMask = 1<<Bits - 1

// PrefixOf returns a key's.
func PrefixOf(key wire.Key) Prefix { return Prefix(binary.BigEndian.Uint32(key[:]) >> (32 - Bits)) }

// Least returns the lowest key that has the prefix.
func (p Prefix) Least() (key wire.Key) {
	binary.BigEndian.PutUint32(key[:], uint32(p)<<(32-Bits))
	return key
}

// A Dictionary finds the key that has a prefix, if just one does.
type Dictionary func(Prefix) (wire.Key, bool)

// keyHead is what CBOR puts before a key.
const keyHead, keySize, sumSize = "\x58\x20", len(keyHead) + len(wire.Key{}), 8

func sumOf(message []byte) []byte { return new(sha256.Sum256(message))[:sumSize] }

// Pack returns nil if no list in the message has a key that the dictionary finds.
func Pack(message []byte, find Dictionary) []byte {
	w := writer{rest: message}
	for at := 0; at < len(message); {
		start, count := nextList(message[at:])
		at += start
		for range count {
			key := wire.Key(message[at+len(keyHead):])
			if found, ok := find(PrefixOf(key)); ok && found == key {
				w.add(len(message)-at, PrefixOf(key))
			}
			at += keySize
		}
	}
	if w.count == 0 {
		return nil
	}
	w.endPart()
	w.whole = w.rest
	w.endPart()
	return append(sumOf(message), w.parts...)
}

// nextList finds the first LeastList or more keys in a row. With none it starts at the end.
func nextList(data []byte) (start, count int) {
	for ; ; start++ {
		skip := bytes.Index(data[start:], []byte(keyHead))
		if skip < 0 {
			return len(data), 0
		}
		start, count = start+skip, 0
		for rest := data[start:]; len(rest) >= keySize && string(rest[:len(keyHead)]) == keyHead; rest = rest[keySize:] {
			count++
		}
		if count >= LeastList {
			return start, count
		}
	}
}

type writer struct {
	parts []byte
	// rest is what follows the last key that was packed.
	rest []byte
	// The open part has some bytes whole, and then count steps. The last of those led to last.
	whole, steps []byte
	count        int
	last         Prefix
}

// add packs the key that starts so many bytes before the message's end.
func (w *writer) add(fromEnd int, p Prefix) {
	if skipped := len(w.rest) - fromEnd; skipped > 0 {
		if w.count > 0 {
			w.endPart()
		}
		w.whole, w.rest = w.rest[:skipped], w.rest[skipped:]
	}
	w.steps = binary.AppendUvarint(w.steps, uint64((p-w.last)&prefixMask))
	w.rest, w.count, w.last = w.rest[keySize:], w.count+1, p
}

func (w *writer) endPart() {
	w.parts = append(binary.AppendUvarint(w.parts, uint64(len(w.whole))), w.whole...)
	w.parts = append(binary.AppendUvarint(w.parts, uint64(w.count)), w.steps...)
	w.whole, w.steps, w.count = nil, w.steps[:0], 0
}

// Unpack is the inverse of Pack, for a message of up to limit bytes. With an error it returns as much as it had made, which shows the cost.
func Unpack(packed []byte, find Dictionary, limit int) (message []byte, err error) {
	if len(packed) < sumSize {
		return nil, fmt.Errorf("%w: a packed message of %d bytes", wire.ErrTruncated, len(packed))
	}
	in, last := bytes.NewBuffer(packed[sumSize:]), Prefix(0)
	for in.Len() > 0 {
		length, err := readCount(in)
		message = append(message, in.Next(length)...)
		count, countErr := readCount(in)
		switch {
		case err != nil, countErr != nil:
			return message, errPart
		case len(message)+count*keySize > limit:
			return message, fmt.Errorf("%w: a packed message holds at most %d bytes", wire.ErrOversized, limit)
		}
		for range count {
			step, err := binary.ReadUvarint(in)
			if err != nil {
				return message, errPart
			}
			last = (last + Prefix(step)) & prefixMask
			key, ok := find(last)
			if !ok {
				return message, errUnknown
			}
			message = append(append(message, keyHead...), key[:]...)
		}
	}
	if !bytes.Equal(sumOf(message), packed[:sumSize]) {
		return message, errUnknown
	}
	return message, nil
}

var (
	errPart    = fmt.Errorf("%w: a part of a packed message is cut short", wire.ErrMalformed)
	errUnknown = fmt.Errorf("%w: a packed list names a key that this device cannot tell from its first bits", ErrUnknownKey)
)

// readCount reads a number of things that take a byte or more each.
func readCount(in *bytes.Buffer) (int, error) {
	n, err := binary.ReadUvarint(in)
	if err != nil || n > uint64(in.Len()) {
		return 0, errPart
	}
	return int(n), nil
}
