package signer

import "reflect"

// Current reports whether the session knows all that reading its ledger afresh would tell it.
func (s *Session) Current() bool {
	facts := func(s *Session) []any {
		return []any{s.nodes, s.lock, s.tip, s.bar, s.tops, s.held, s.frozen, s.unlogged, s.removals(), s.ordered(), s.retiring}
	}
	afresh := *s
	afresh.look(s.l)
	return reflect.DeepEqual(facts(s), facts(&afresh))
}
