package chain

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"qmesh/internal/wire"
)

// A Bundle is any set of signed objects from one log. It is trusted for nothing,
// so it may travel by any path.
type Bundle struct {
	Log        wire.Hash   `cbor:"1,keyasint,omitzero"`
	Checkpoint *Checkpoint `cbor:"2,keyasint,omitzero"`
	// Records holds parents before their children.
	Records []Record `cbor:"3,keyasint,omitempty"`
	// Votes holds votes on entries that the receiver is expected to have.
	Votes  []Vote        `cbor:"4,keyasint,omitempty"`
	Seals  []Certificate `cbor:"5,keyasint,omitempty"`
	Locks  []Certificate `cbor:"6,keyasint,omitempty"`
	Orders []Order       `cbor:"7,keyasint,omitempty"`
	Proofs []Proof       `cbor:"8,keyasint,omitempty"`
	// Past holds consecutive accepted entries, oldest first, from below the receiver's head.
	Past []Record `cbor:"9,keyasint,omitempty"`
	// Trail holds the hashes of such entries.
	Trail *Trail `cbor:"10,keyasint,omitzero"`
	// Leases carries lease requests and grants in a file. A ledger ignores it.
	Leases []byte `cbor:"11,keyasint,omitempty"`
}

// Empty reports whether the bundle holds no object for a ledger.
func (b Bundle) Empty() bool {
	return b.Checkpoint == nil && b.Trail == nil &&
		len(b.Records)+len(b.Votes)+len(b.Seals)+len(b.Locks)+len(b.Orders)+len(b.Proofs)+len(b.Past) == 0
}

// An encoded bundle starts with these bytes, a version byte and a 32-bit length.
const (
	bundleMagic   = "QMB"
	bundleVersion = 1
	bundlePrefix  = len(bundleMagic) + 1 + 4
)

// Encode returns the bundle as `qmesh export` writes it.
func (b Bundle) Encode() []byte {
	out := make([]byte, bundlePrefix, b.room())
	out[copy(out, bundleMagic)] = bundleVersion
	return stateLength(wire.Append(out, &b), 0)
}

// stateLength fills in the prefix of a bundle of which some bytes are still to follow.
func stateLength(start []byte, more int) []byte {
	binary.BigEndian.PutUint32(start[len(bundleMagic)+1:], uint32(len(start)-bundlePrefix+more))
	return start
}

// pastField is the key of Bundle.Past.
const pastField = 9

// encodeUpToPast encodes b, whose last field is to be a Past of so many
// records and bytes, as far as the first of those.
func (b Bundle) encodeUpToPast(records uint64, bytes int) []byte {
	b.Past, b.Trail, b.Leases = nil, nil, nil
	out := b.Encode()
	if records > 0 {
		out[bundlePrefix]++ // the number of fields
		out = append(append(out, pastField), wire.ArrayHead(records)...)
	}
	return stateLength(out, bytes)
}

// room guesses the encoded length from what can be large.
func (b Bundle) room() int {
	n := 1 << 10
	for _, records := range [][]Record{b.Records, b.Past} {
		for i := range records {
			n += records[i].size()
		}
	}
	if c := b.Checkpoint; c != nil {
		n += len(c.Trail.Hashes) + (len(c.Steps)+2)*(16<<10)
		for _, p := range c.Parts {
			n += len(p.Data)
		}
	}
	return n
}

// DecodeBundle is the inverse of Encode.
func DecodeBundle(data []byte) (Bundle, error) {
	body, err := bundleBody(data)
	if err != nil {
		return Bundle{}, err
	}
	return wire.Decode[Bundle](body)
}

// SplitBundle is DecodeBundle for a long history. It leaves the records of Past encoded,
// so that the caller can share out the work. The bundle is good if wire.Decode takes each.
func SplitBundle(data []byte) (b Bundle, past [][]byte, err error) {
	body, err := bundleBody(data)
	if err != nil {
		return Bundle{}, nil, err
	}
	r, rest := wire.NewReader(body), body
	for range r.Map() {
		if r.Uint() != pastField {
			r.Item()
			continue
		}
		before := r.Since(body)
		past = make([][]byte, r.Array(2*hashSize))
		for i := range past {
			past[i] = r.Item()
		}
		// A stand-in lets Decode judge the field's place among the others.
		rest = slices.Concat(before, wire.Encode(make([]Record, min(len(past), 1))), r.Mark())
	}
	if err = r.Close(); err == nil {
		b, err = wire.Decode[Bundle](rest)
	}
	b.Past = nil
	return b, past, err
}

func bundleBody(data []byte) ([]byte, error) {
	switch {
	case !bytes.HasPrefix([]byte(bundleMagic), data[:min(len(data), len(bundleMagic))]):
		return nil, fmt.Errorf("%w: not something that qmesh exported", wire.ErrMalformed)
	case len(data) < bundlePrefix:
		return nil, fmt.Errorf("%w: only %d bytes", wire.ErrTruncated, len(data))
	case data[len(bundleMagic)] != bundleVersion:
		return nil, fmt.Errorf("%w: bundle format %d, and this build reads %d", wire.ErrNeedsUpgrade, data[len(bundleMagic)], bundleVersion)
	}
	body, size := data[bundlePrefix:], int64(binary.BigEndian.Uint32(data[len(bundleMagic)+1:]))
	switch {
	case size > MaxBundle:
		return nil, fmt.Errorf("%w: %d bytes, and the limit is %d", wire.ErrOversized, size, MaxBundle)
	case int64(len(body)) < size:
		return nil, fmt.Errorf("%w: %d of %d bytes", wire.ErrTruncated, len(body), size)
	case int64(len(body)) > size:
		return nil, fmt.Errorf("%w: %d bytes after the end", wire.ErrMalformed, int64(len(body))-size)
	}
	return body, nil
}
