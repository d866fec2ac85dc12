package chain

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"qmesh/internal/base/wire"
)

// A whole history is an encoded bundle of which nearly all is its Past. So that is written and read a record at a time.

// pastField is the key of Bundle.Past.
const pastField = 9

// fieldsBelowPast reads a bundle's encoding up to where its Past belongs, and then any next key.
// It returns the fields before that key, and how many there are from it on.
func fieldsBelowPast(r *wire.Reader) (below []byte, key uint64, left int) {
	r.Skip(bundlePrefix)
	left = r.Map()
	for start := r.Mark(); left > 0; left-- {
		if key = r.Uint(); key >= pastField {
			break
		}
		r.Item()
		below = r.Since(start)
	}
	return below, key, left
}

// encodeAroundPast encodes what comes before and after the records of b, given a Past of so many records and bytes.
func (b Bundle) encodeAroundPast(records, size int) (before, after []byte) {
	b.Past = nil
	b.Locks = slices.Clip(b.Locks)
	b.wrapTallies(0, b.Tallies)
	all := b.encode()
	below, _, _ := fieldsBelowPast(wire.NewReader(all))
	split := bundlePrefix + 1 + len(below)
	if before, after = all[:split], bytes.Clone(all[split:]); records > 0 {
		before[bundlePrefix]++ // the number of fields
		before = append(append(before, pastField), wire.ArrayHead(records)...)
	}
	return stateLength(before, size+len(after)), after
}

// A HistoryReader takes a whole history apart as it arrives, so that the caller can
// share out the decoding. If wire.Decode takes each record, DecodeBundle takes the file.
type HistoryReader struct {
	// Bundle lacks its Past, of Count records, and until the last is read also the fields after that.
	Bundle Bundle
	Count  int

	in          *wire.Stream
	start       []byte // the file up to its first record
	read, bytes int    // records so far, and their bytes
	size        int
}

var errNoHistory = fmt.Errorf("%w: not a whole history", wire.ErrMalformed)

// ReadHistory reads a file of a given size as far as its Past.
func ReadHistory(file io.Reader, size int) (_ *HistoryReader, err error) {
	h := &HistoryReader{in: wire.NewStream(file), size: size}
	start, err := h.in.Next(func(r *wire.Reader) {
		_, key, left := fieldsBelowPast(r)
		r.Require(key == pastField && left > 0)
		h.Count = r.Array(0)
	})
	if err != nil {
		return nil, err
	}
	h.start = bytes.Clone(start)
	if stated, err := bundleSize(start); err != nil || int(stated)+bundlePrefix != size || h.Count == 0 || h.Count*2*hashSize > size-len(start) {
		return nil, errNoHistory
	}
	if err := h.decode(nil, 0); err != nil {
		return nil, err
	}
	return h, nil
}

// decode sets Bundle from the fields before the Past, and so many after it.
func (h *HistoryReader) decode(after []byte, fields int) (err error) {
	below, _, left := fieldsBelowPast(wire.NewReader(h.start))
	fields += wire.NewReader(h.start[bundlePrefix:]).Map() - left
	h.Bundle, err = wire.Decode[Bundle](slices.Concat(wire.MapHead(fields), below, after))
	return err
}

// Next returns the next of Count records, still encoded.
func (h *HistoryReader) Next() ([]byte, error) {
	var fields, length int
	if h.read++; h.read == h.Count {
		_, _, left := fieldsBelowPast(wire.NewReader(h.start))
		fields = left - 1
	}
	data, err := h.in.Next(func(r *wire.Reader) {
		length = len(r.Item())
		for range 2 * fields {
			r.Item()
		}
	})
	switch h.bytes += len(data); {
	case err != nil || h.read != h.Count:
		return data, err
	case len(h.start)+h.bytes != h.size:
		return nil, errNoHistory
	}
	return data[:length], h.decode(data[length:], fields)
}
