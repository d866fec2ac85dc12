package roster

import (
	"slices"
	"sync"
	"sync/atomic"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A removedIndex finds the Remembered devices by what people type. It is built only for a caller that asks about many.
type removedIndex struct {
	asked   atomic.Int64
	once    sync.Once
	byName  map[string][]Removed
	byStart map[keyStart][]Removed

	// records has a record for each fingerprint.
	recordsOnce sync.Once
	records     map[fingerprint][]byte
}

// RemovedTest returns a test of whether a key is removed, for one goroutine that may ask about tens of thousands, and then again.
func (r *Roster) RemovedTest() func(wire.Key) bool {
	asked := 0
	return func(key wire.Key) bool {
		if asked++; asked < largeRemoval || r.recent == nil {
			return r.isRemoved(key)
		}
		record, alike := r.removedRecords()[fingerprintOf(key)]
		if !alike {
			return false
		}
		if len(record) > wholeKey { // another key may have the same fingerprint
			return wire.Key(record[len(fingerprint{}):]) == key || r.isRemoved(key)
		}
		return !r.Has(key)
	}
}

func (r *Roster) removedRecords() map[fingerprint][]byte {
	x := &r.recent.removed
	x.recordsOnce.Do(func() {
		x.records = make(map[fingerprint][]byte, r.sets[removedSet].Len())
		for c := range r.sets[removedSet].All() {
			x.records[fingerprint(c.Record)] = c.Record
		}
	})
	return x.records
}

// A keyStart is what wire.Key.Short shows.
type keyStart [6]byte

// indexOfRemoved returns nil while a walk is the cheaper.
func (r *Roster) indexOfRemoved() *removedIndex {
	const few = 32
	if r.recent == nil || r.recent.removed.asked.Add(1) <= few {
		return nil
	}
	x := &r.recent.removed
	x.once.Do(func() {
		x.byName, x.byStart = map[string][]Removed{}, map[keyStart][]Removed{}
		for gone := range r.AllRemoved() {
			start := keyStart(gone.Key[:])
			x.byName[gone.Name], x.byStart[start] = append(x.byName[gone.Name], gone), append(x.byStart[start], gone)
		}
	})
	return x
}

// RemovedNamed returns those of AllRemoved that had a name. The caller must not change the slice.
func (r *Roster) RemovedNamed(name string) []Removed {
	if name == "" {
		return nil
	} else if x := r.indexOfRemoved(); x != nil {
		return x.byName[name]
	}
	return lists.Filter(slices.Collect(r.removedAs(name)), func(gone Removed) bool { return gone.Name == name })
}

// RemovedLike returns those of AllRemoved whose keys have the same short form as key. The caller must not change the slice.
func (r *Roster) RemovedLike(key wire.Key) (like []Removed) {
	if x := r.indexOfRemoved(); x != nil {
		return x.byStart[keyStart(key[:])]
	}
	for gone := range r.AllRemoved() {
		if keyStart(gone.Key[:]) == keyStart(key[:]) {
			like = append(like, gone)
		}
	}
	return like
}
