package signer

import (
	"reflect"

	"qmesh/internal/core/signer/safety"
)

// Current reports whether the session knows all that reading its ledger afresh would tell it.
func (s *Session) Current() bool {
	facts := func(b *board) []any {
		return []any{b.Nodes, b.Lock, b.Tip, b.Bar, b.tops, b.held, b.Frozen, b.Unlogged}
	}
	return reflect.DeepEqual(facts(s.board), facts(read(safety.Read(s.Ledger), s.names)))
}
