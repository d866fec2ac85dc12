package signer

import "qmesh/internal/core/roster"

// Sketch describes a removal as Prepare would, without the work of making it fit to sign.
func (s *Session) Sketch(c roster.Change) Item {
	return newItem(s.Head.Roster, false, name(&c, c.ID()))
}
