package chain

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"qmesh/internal/base/wire"
)

// A whole history is an encoded bundle that ends with its Past. That is nearly all
// of it, so it is written and read a record at a time.

// pastField is the key of Bundle.Past.
const pastField = 9

// encodeUpToPast encodes b as far as the first record of a Past of so many records and bytes.
func (b Bundle) encodeUpToPast(records, size int) []byte {
	b.Past, b.Trail, b.Leases = nil, nil, nil
	out := b.Encode()
	if records > 0 {
		out[bundlePrefix]++ // the number of fields
		out = append(append(out, pastField), wire.ArrayHead(records)...)
	}
	return stateLength(out, size)
}

// A HistoryReader takes a whole history apart as it arrives, so that the caller can
// share out the decoding. If wire.Decode takes each record, DecodeBundle takes the file.
type HistoryReader struct {
	// Bundle lacks only its Past, of Count records.
	Bundle Bundle
	Count  int

	in          *wire.Stream
	read, bytes int // records so far, and bytes to come
}

var errNoHistory = fmt.Errorf("%w: not a whole history", wire.ErrMalformed)

// ReadHistory reads a file of a given size as far as its Past.
func ReadHistory(file io.Reader, size int) (*HistoryReader, error) {
	h := &HistoryReader{in: wire.NewStream(file)}
	var fields []byte
	start, err := h.in.Next(func(r *wire.Reader) {
		r.Skip(bundlePrefix)
		body := r.Mark()
		for range r.Map() - 1 {
			r.Item()
			r.Item()
		}
		fields = r.Since(body)
		r.Require(r.Uint() == pastField)
		h.Count = r.Array(0)
	})
	if err != nil {
		return nil, err
	}
	if h.Bundle, err = wire.Decode[Bundle](slices.Concat([]byte{fields[0] - 1}, fields[1:])); err != nil {
		return nil, err
	}
	h.bytes = size - len(start)
	if size > MaxBundle || h.Count*2*hashSize > h.bytes || !bytes.Equal(start, h.Bundle.encodeUpToPast(h.Count, h.bytes)) {
		return nil, errNoHistory
	}
	return h, nil
}

// Next returns the next of Count records, still encoded.
func (h *HistoryReader) Next() ([]byte, error) {
	record, err := h.in.Next(func(r *wire.Reader) { r.Item() })
	if h.read, h.bytes = h.read+1, h.bytes-len(record); h.read == h.Count && h.bytes != 0 {
		return nil, cmp.Or(err, errNoHistory)
	}
	return record, err
}
