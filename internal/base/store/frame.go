//go:build !js

package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"iter"
	"slices"

	"qmesh/internal/base/wire"
)

// A frame holds records in key order: one batch, or a block of a snapshot.
//
//	frame:  mark (8 bytes), size of the records (4), CRC-32 of those three (4), records
//	record: length of the key, length of the value plus 1 or 0 to delete (varints), key, value
//
// The mark is the header's salt plus the frame's offset.
type frame []byte

const frameHeader = 16

func newFrame(room int64) frame { return make(frame, frameHeader, frameHeader+room) }

func (f frame) add(key string, value []byte) frame {
	return append(appendLead(f, key, value), value...)
}

// appendLead appends the part of a record that comes before its value.
func appendLead(b []byte, key string, value []byte) []byte {
	size := uint64(len(value)) + 1
	if value == nil {
		size = 0
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(b, uint64(len(key))), size), key...)
}

func (f frame) finish(mark int64) {
	f.putHeader(mark, int64(len(f)), slices.Values([][]byte{f[frameHeader:]}))
}

// putHeader begins a frame of some size, whose records are in pieces.
func (f frame) putHeader(mark, size int64, records iter.Seq[[]byte]) {
	binary.BigEndian.PutUint64(f, uint64(mark))
	binary.BigEndian.PutUint32(f[8:], uint32(size-frameHeader))
	sum := crc32.ChecksumIEEE(f[:12])
	for piece := range records {
		sum = crc32.Update(sum, crc32.IEEETable, piece)
	}
	binary.BigEndian.PutUint32(f[12:], sum)
}

func checksum(first, second []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(first), crc32.IEEETable, second)
}

// A record lies in a frame. Its value is nil if it deletes the key, and otherwise begins at valueAt.
type record struct {
	key, value []byte
	valueAt    int64
}

// cut returns the record at an offset and the offset of the next, which is 0 if there is no record.
func (f frame) cut(at int) (r record, next int) {
	keySize, n := binary.Uvarint(f[at:])
	size, m := binary.Uvarint(f[at+max(n, 0):])
	if n <= 0 || m <= 0 {
		return r, 0
	}
	at += n + m
	if left := uint64(len(f) - at); keySize > left || size > left-keySize+1 {
		return r, 0
	}
	r.key, at = f[at:][:keySize], at+int(keySize)
	if size > 0 {
		r.value, r.valueAt = f[at:][:size-1:size-1], int64(at)
	}
	return r, at + len(r.value)
}

func (f frame) records() iter.Seq[record] {
	return func(yield func(record) bool) {
		for r, next := f.cut(frameHeader); next > 0 && yield(r); {
			r, next = f.cut(next)
		}
	}
}

// A frameReader checks frames as a file is opened. Each is good until the next is read.
type frameReader struct {
	file io.ReaderAt
	size int64
	last frame
}

// read returns nil unless a whole frame with the mark is at an offset.
func (r *frameReader) read(at, mark int64) (frame, error) {
	var head [frameHeader]byte
	if at+frameHeader > r.size {
		return nil, nil
	}
	if _, err := r.file.ReadAt(head[:], at); err != nil {
		return nil, err
	}
	size := frameHeader + int64(binary.BigEndian.Uint32(head[8:]))
	if int64(binary.BigEndian.Uint64(head[:])) != mark || at+size > r.size {
		return nil, nil
	}
	r.last = slices.Grow(r.last[:0], int(size))[:size]
	if _, err := r.file.ReadAt(r.last, at); err != nil {
		return nil, err
	}
	if checksum(head[:12], r.last[frameHeader:]) != binary.BigEndian.Uint32(head[12:]) {
		return nil, nil
	}
	return r.last, nil
}

// An extent is a piece of the file, with its checksum as of when it was written or first read.
type extent struct {
	at        int64
	size, sum uint32
}

func extentOf(data []byte, at int64) extent {
	return extent{at, uint32(len(data)), crc32.ChecksumIEEE(data)}
}

// A readError says which read that was.
type readError struct {
	extent
	cause error
}

func (e *readError) Error() string   { return fmt.Sprintf("%v: %v", ErrUnreadable, e.cause) }
func (e *readError) Unwrap() []error { return []error{ErrUnreadable, e.cause} }

// read calls it damage only if the bytes are wrong twice.
func (e extent) read(f io.ReaderAt) ([]byte, error) { return e.readInto(make([]byte, e.size), f) }

func (e extent) readInto(room []byte, f io.ReaderAt) ([]byte, error) {
	data := slices.Grow(room[:0], int(e.size))[:e.size]
	for range 2 {
		switch _, err := f.ReadAt(data, e.at); {
		case errors.Is(err, fs.ErrClosed):
			return nil, err
		case errors.Is(err, io.EOF):
			return nil, errCutShort
		case err != nil:
			return nil, &readError{e, err}
		case crc32.ChecksumIEEE(data) == e.sum:
			return data, nil
		}
	}
	return nil, damagedAt(e.at)
}

func damagedAt(at int64) error {
	return fmt.Errorf("%w: the records at byte %d fail their checksum", wire.ErrDamaged, at)
}
