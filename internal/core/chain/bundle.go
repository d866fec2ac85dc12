package chain

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"qmesh/internal/base/wire"
)

// A Bundle is any set of signed objects from one log. It is trusted for nothing,
// so it may travel by any path.
type Bundle struct {
	// Withdrawals come first, so that they are heard before the signatures that they take back.
	Withdrawals []Withdrawal `cbor:"0,keyasint,omitempty"`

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
	// Removals holds complete removals, where Orders holds signatures that may add up to one.
	Removals []RemovalCertificate `cbor:"40,keyasint,omitempty"`

	// Tallies holds approvals of changes that wait. They are encoded among the Locks: see Wrapped.
	Tallies []Tally `cbor:"-"`
	// Under is a position by which the admins that the sender counts Orders under were in office. A reader
	// whose head stays below it leaves them, since an earlier quorum may be smaller. It is not encoded: each carrier states it.
	Under uint64 `cbor:"-"`
}

// Empty reports whether the bundle holds no object for a ledger.
func (b Bundle) Empty() bool {
	return b.Checkpoint == nil && b.Trail == nil &&
		len(b.Withdrawals)+len(b.Records)+len(b.Votes)+len(b.Seals)+len(b.Locks)+len(b.Orders)+len(b.Removals)+len(b.Proofs)+len(b.Past)+len(b.Tallies) == 0
}

// An encoded bundle starts with these bytes, a version byte and a 32-bit length.
const (
	bundleMagic   = "QMB"
	bundleVersion = 1
	bundlePrefix  = len(bundleMagic) + 1 + 4
)

// Encode returns the bundle as `qmesh export` writes it.
func (b Bundle) Encode() []byte { return b.Wrapped().encode() }

func (b Bundle) encode() []byte {
	out := make([]byte, bundlePrefix, b.room())
	out[copy(out, bundleMagic)] = bundleVersion
	return stateLength(wire.Append(out, &b), 0)
}

// stateLength fills in the prefix of a bundle of which some bytes are still to follow.
func stateLength(start []byte, more int) []byte {
	binary.BigEndian.PutUint32(start[len(bundleMagic)+1:], uint32(len(start)-bundlePrefix+more))
	return start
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
	size, err := bundleSize(data)
	if err == nil {
		err = checkLength(int64(len(data)-bundlePrefix), size)
	}
	if err != nil {
		return Bundle{}, err
	}
	b, err := wire.Decode[Bundle](data[bundlePrefix:])
	if err != nil {
		return Bundle{}, err
	}
	return b.AsFile()
}

// AsFile finishes the decoding of a file's bundle, which keeps some objects among its locks.
func (b Bundle) AsFile() (Bundle, error) {
	if err := b.unwrapSwitch(); err != nil {
		return Bundle{}, err
	}
	b.Under = b.Checkpoint.adminsEntry()
	return b.Unwrapped()
}

// bundleSize reads the length of what follows the prefix.
func bundleSize(data []byte) (int64, error) {
	switch {
	case !bytes.HasPrefix([]byte(bundleMagic), data[:min(len(data), len(bundleMagic))]):
		return 0, fmt.Errorf("%w: not something that qmesh exported", wire.ErrMalformed)
	case len(data) < bundlePrefix:
		return 0, fmt.Errorf("%w: only %d bytes", wire.ErrTruncated, len(data))
	case data[len(bundleMagic)] != bundleVersion:
		return 0, fmt.Errorf("%w: bundle format %d, and this build reads %d", wire.ErrNeedsUpgrade, data[len(bundleMagic)], bundleVersion)
	}
	size := int64(binary.BigEndian.Uint32(data[len(bundleMagic)+1:]))
	if size > MaxBundle {
		return 0, fmt.Errorf("%w: %d bytes, and the limit is %d", wire.ErrOversized, size, MaxBundle)
	}
	return size, nil
}

func checkLength(length, stated int64) error {
	switch {
	case length < stated:
		return fmt.Errorf("%w: %d of %d bytes", wire.ErrTruncated, length, stated)
	case length > stated:
		return fmt.Errorf("%w: it goes on past its end", wire.ErrMalformed)
	}
	return nil
}

// Accepted returns the part of an export that is sealed.
func (b Bundle) Accepted() Bundle { return Bundle{Log: b.Log, Checkpoint: b.Checkpoint, Past: b.Past} }
