package chain

import (
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"qmesh/internal/base/wire"
)

// A frontier holds the roots of the complete subtrees of the Merkle tree over
// the first n entries' hashes, largest first: one for each set bit of n. It is
// enough to extend the tree, and to prove anything about later entries.
type frontier []tlog.Hash

// with returns the frontier after one more entry, at the given position.
func (f frontier) with(position uint64, entry wire.Hash) frontier {
	return slices.Clone(f).push(position, entry)
}

// push is like with, and reuses f.
func (f frontier) push(position uint64, entry wire.Hash) frontier {
	h := tlog.RecordHash(entry[:])
	for ; position&1 == 1; position >>= 1 {
		f, h = f[:len(f)-1], tlog.NodeHash(f[len(f)-1], h)
	}
	return append(f, h)
}

func (f frontier) root() wire.Hash {
	if len(f) == 0 {
		return wire.Hash{}
	}
	h := f[len(f)-1]
	for _, left := range slices.Backward(f[:len(f)-1]) {
		h = tlog.NodeHash(left, h)
	}
	return wire.Hash(h)
}

// A Trail is a run of consecutive entries' hashes, with a summary of all before them.
type Trail struct {
	_        struct{} `cbor:",toarray"`
	From     uint64
	Frontier []tlog.Hash
	// Hashes holds 32 bytes for each entry.
	Hashes []byte
}

const hashSize = len(wire.Hash{})

func (t *Trail) end() uint64 { return t.From + uint64(len(t.Hashes)/hashSize) }

// at returns the hash at a position that the trail covers.
func (t *Trail) at(position uint64) wire.Hash {
	return wire.Hash(t.Hashes[int(position-t.From)*hashSize:])
}

// check verifies that the trail leads up to a tree of the given size and root,
// and returns that tree's frontier.
func (t *Trail) check(size uint64, root wire.Hash) (frontier, error) {
	if t.From > size || t.end() != size || len(t.Hashes)%hashSize != 0 || len(t.Frontier) != bits.OnesCount64(t.From) {
		return nil, fmt.Errorf("%w: the entry hashes do not end at position %d", wire.ErrMalformed, size)
	}
	f := frontier(slices.Clone(t.Frontier))
	for position := t.From; position < size; position++ {
		f = f.push(position, t.at(position))
	}
	if f.root() != root {
		return nil, fmt.Errorf("%w: the entry hashes below position %d are not the log's", wire.ErrForged, size)
	}
	return f, nil
}

// subtree returns the root of the complete subtree of 2^level entries that
// starts at a position. The subtree is in t's frontier, or reaches into its hashes.
func (t *Trail) subtree(level int, start uint64) tlog.Hash {
	switch {
	case start+1<<level <= t.From:
		return t.Frontier[bits.OnesCount64(start)]
	case level == 0:
		entry := t.at(start)
		return tlog.RecordHash(entry[:])
	}
	return tlog.NodeHash(t.subtree(level-1, start), t.subtree(level-1, start+1<<(level-1)))
}
