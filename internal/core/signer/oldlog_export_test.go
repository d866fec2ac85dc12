package signer

import (
	"io"

	"qmesh/internal/core/roster"
)

// PrepareAsBefore returns the item for a change that only an earlier release proposes in an older log.
func (s *Session) PrepareAsBefore(c roster.Change) (Item, error) {
	if c.Merges() {
		c.Seen = s.Head.Roster.Revision()
		c.Follows = s.overridden(c)
	}
	if c.Base = s.Head.Header.Position; s.Head.Roster.Format() >= 2 {
		c.Made = s.now.UnixMilli()
	}
	_, err := io.ReadFull(s.rand, c.Nonce[:])
	item := newItemIn(s.Tip.Roster.Authority(), s.Roster(), false, name(&c, c.ID()))
	item.fresh, item.asked = true, true
	s.foresee(&item, s.Roster())
	return item, err
}
