package chain

import (
	"slices"

	"qmesh/internal/base/wire"
)

// RemovalsOf returns the Removal of each of some keys that has one. It judges the signatures once for
// a run of keys that stand alike, as those of a removal of thousands do. Such keys share their Signers.
func (l *Ledger) RemovalsOf(keys []wire.Key) (removals []Removal) {
	var r Removal
	var waits bool
	for i, key := range keys {
		if i == 0 || !l.standAlike(keys[i-1], key) {
			r, waits = l.Removal(key)
		}
		if r.Key = key; waits {
			removals = append(slices.Grow(removals, len(keys)-i), r)
		}
	}
	return removals
}

func (l *Ledger) standAlike(a, b wire.Key) bool {
	type status struct {
		certificate      *heldCertificate
		barred, unlogged bool
	}
	of := func(key wire.Key) status {
		return status{l.book.certified[key], has(l.book.barred, key), has(l.book.unlogged, key)}
	}
	if !l.certifies() || of(a) != of(b) || !slices.Equal(l.book.naming[a], l.book.naming[b]) { // in format 3, who may sign depends on the key
		return false
	}
	withdrewOne := func(s Signature) bool { return l.Withdrew(s.Admin, a) != l.Withdrew(s.Admin, b) }
	return !slices.ContainsFunc(l.book.naming[a], func(id wire.Hash) bool { return slices.ContainsFunc(l.book.orders[id].Sigs, withdrewOne) })
}
