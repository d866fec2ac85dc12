package roster

import (
	"iter"

	"qmesh/internal/base/wire"
)

// Encoded yields each member's key and record, which the caller must not change.
func (r *Roster) Encoded() iter.Seq2[wire.Key, []byte] {
	return func(yield func(wire.Key, []byte) bool) {
		for c := range r.sets[memberSet].All() {
			if !yield(keyOf(c.Record), c.Record) {
				return
			}
		}
	}
}
