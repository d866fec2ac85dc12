package chain

import (
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"qmesh/internal/base/wire"
)

// Entries' hashes are stored in tiles, and so are the roots of the Merkle
// subtrees larger than a tile. A proof therefore takes a few reads, however long the log.
const (
	tileLevel = 6
	tileSize  = 1 << tileLevel
)

// hashAt returns the hash of an accepted entry, or zero if it is not held.
func (l *Ledger) hashAt(position uint64) wire.Hash {
	if tile := l.disk.get(tileKey(position / tileSize)); len(tile) == tileSize*hashSize {
		return wire.Hash(tile[int(position%tileSize)*hashSize:])
	}
	return wire.Hash{}
}

// storeHashes writes the hashes of consecutive entries.
func (l *Ledger) storeHashes(from uint64, hashes []byte) {
	for len(hashes) > 0 {
		key, tile := tileKey(from/tileSize), make([]byte, tileSize*hashSize)
		copy(tile, l.disk.get(key))
		n := copy(tile[int(from%tileSize)*hashSize:], hashes)
		l.disk.put(key, tile)
		from, hashes = from+uint64(n/hashSize), hashes[n:]
	}
}

// hashes returns those of a run of entries, which the ledger must hold.
func (l *Ledger) hashes(from, end uint64) []byte {
	hashes := make([]byte, int(end-from)*hashSize)
	for position := from; position < end; position += tileSize - position%tileSize {
		tile := l.disk.get(tileKey(position / tileSize))
		if len(tile) != tileSize*hashSize {
			l.disk.fail(fmt.Errorf("the hash of entry %d is %w", position, errGone))
			break
		}
		copy(hashes[int(position-from)*hashSize:], tile[int(position%tileSize)*hashSize:])
	}
	return hashes
}

// subtree is like Trail.subtree, for all the hashes that the ledger holds.
func (l *Ledger) subtree(level int, start uint64) tlog.Hash {
	s, end := &l.state, start+1<<level
	if level <= tileLevel || end <= s.HashesFrom {
		t := Trail{From: max(start, s.HashesFrom), Frontier: s.Summary}
		t.Hashes = l.hashes(t.From, max(t.From, end))
		return t.subtree(level, start)
	}
	root, ok := read[tlog.Hash](&l.disk, subtreeKey(level, start))
	if !ok {
		l.disk.fail(fmt.Errorf("the hash of entries %d to %d is %w", start, end-1, errGone))
	}
	return root
}

// storeSubtrees writes the subtrees that a run of newly held hashes completes.
func (l *Ledger) storeSubtrees(from, end uint64) {
	for size := from - from%tileSize + tileSize; size <= end; size += tileSize {
		for level := tileLevel + 1; level <= bits.TrailingZeros64(size); level++ {
			start := size - 1<<level
			root := tlog.NodeHash(l.subtree(level-1, start), l.subtree(level-1, start+1<<(level-1)))
			l.disk.put(subtreeKey(level, start), wire.Encode(root))
		}
	}
}

// readHashes is a tlog.HashReaderFunc.
func (l *Ledger) readHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		level, n := tlog.SplitStoredHashIndex(index)
		hashes[i] = l.subtree(level, uint64(n)<<level)
	}
	return hashes, nil
}

// trail returns the hashes of a run of entries, as far back as they are held.
func (l *Ledger) trail(from, end uint64) Trail {
	t := Trail{From: max(from, l.state.HashesFrom)}
	t.Hashes = l.hashes(t.From, end)
	for start := uint64(0); start < t.From; {
		level := bits.Len64(t.From-start) - 1
		t.Frontier = append(t.Frontier, l.subtree(level, start))
		start += 1 << level
	}
	return t
}

// addTrail takes old entries' hashes, with which this device can bring others up to date.
func (l *Ledger) addTrail(t *Trail) error {
	s := &l.state
	if t.From >= s.HashesFrom {
		return wire.ErrReplayed
	}
	if t.end() < s.HashesFrom {
		return fmt.Errorf("%w: the entry hashes stop short of those held", ErrMissing)
	}
	below := Trail{From: t.From, Frontier: t.Frontier, Hashes: t.Hashes[:int(s.HashesFrom-t.From)*hashSize]}
	if _, err := below.check(s.HashesFrom, s.Summary.root()); err != nil {
		return err
	}
	l.storeTrail(&below)
	l.review()
	l.storeState()
	return nil
}

// storeTrail takes a verified trail that ends where the held hashes begin.
func (l *Ledger) storeTrail(t *Trail) {
	s := &l.state
	l.storeHashes(t.From, t.Hashes)
	if s.HashesFrom, s.Summary = t.From, t.Frontier; t.From <= s.HashesBelow {
		s.HashesBelow, s.HashesFrom, s.Summary = 0, 0, nil
	}
	l.storeSubtrees(t.From, t.end())
}
