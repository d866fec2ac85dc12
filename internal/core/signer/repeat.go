package signer

import (
	"slices"

	"qmesh/internal/core/roster"
)

// Repeated returns the change that a command made when its owner ran it before, if that is not accepted yet.
// Roster has the effect of that change, so there the same command fails, or makes a change that does nothing.
func (s *Session) Repeated(build func(*roster.Roster) (roster.Change, error)) (c roster.Change, ok bool) {
	var saved []roster.Change
	for n := s.Tip; n != nil && n != s.Head; n = s.Ledger.Node(n.Header.Parent) {
		saved = slices.Concat(n.Changes, saved)
	}
	r := s.Head.Roster
	for _, earlier := range append(saved, plain(s.wanted(s.Tip))...) {
		if s.rules.HasApproved(earlier.ID()) {
			if again, err := build(r); err == nil && Intent(again) == Intent(earlier) {
				c, ok = again, true
			}
		}
		r, _ = r.Apply(earlier)
	}
	return c, ok
}
