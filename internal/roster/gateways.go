package roster

import (
	"iter"

	"qmesh/internal/wire"
)

// Gateways yields the keys that have phones behind them, each once.
func (r *Roster) Gateways() iter.Seq[wire.Key] {
	return func(yield func(wire.Key) bool) {
		var last wire.Key
		for m := range r.phones.all() {
			if m.Via != last && !yield(m.Via) {
				return
			}
			last = m.Via
		}
	}
}
