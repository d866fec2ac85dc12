package signer

import (
	"fmt"
	"slices"
)

// reseatsSafely keeps a reseat from passing an entry that the old vouchers may have sealed.
func (s *Session) reseatsSafely(c *candidate) error {
	for _, b := range s.Record.Votes {
		if c.Header.Reseat && s.passes(c, b) {
			return fmt.Errorf("%w: this key voted in slot %v for an entry that the old vouchers may have sealed",
				ErrReseat, b.Entry.Header.Slot)
		}
	}
	return nil
}

// followsReseat keeps the old vouchers from sealing a rival of a reseat.
func (s *Session) followsReseat(c *candidate) error {
	for _, b := range s.Record.Votes {
		if b.Entry.Header.Reseat && s.passes(c, b) {
			return fmt.Errorf("%w: this key signed a reseat, and signs only what follows it", ErrReseat)
		}
	}
	return nil
}

// yieldsToReseat keeps this admin able to sign a reseat that has too many votes
// to be denied. Its voters can sign nothing else, so the log would stop for good.
func (s *Session) yieldsToReseat(c *candidate) error {
	for _, n := range s.nodes {
		if n.Header.Reseat && s.line(n) != nil && !s.droppable(n.Judges(), n.Hash) &&
			!above(n.Header.Slot, c.Header.Slot) && n.Hash != c.Header.Hash() && !s.extends(c.parent, n) {
			return fmt.Errorf("%w: a reseat has too many votes to be passed over", ErrReseat)
		}
	}
	return nil
}

// passes reports whether c leaves out a vote whose entry may yet be accepted.
func (s *Session) passes(c *candidate, b Ballot) bool {
	h, n := &b.Entry.Header, s.l.Node(b.Vote.Entry)
	switch {
	case h.Position <= s.head.Header.Position, n != nil && n.Roster == nil:
		return false // it conflicts with the accepted log
	case n != nil && s.extends(c.parent, n), s.lost(h):
		return false
	}
	drops := c.Header.Drops
	for p := c.parent; p != s.head; p = s.l.Node(p.Header.Parent) {
		drops = slices.Concat(drops, p.Header.Drops)
	}
	return !slices.Contains(drops, b.Vote.Entry) || (n != nil && n.Saved)
}
