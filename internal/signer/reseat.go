package signer

import (
	"fmt"
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// A reseat is sealed by other vouchers than its rivals are, so vouchers cannot
// keep both from being accepted. These rules keep both from being saved.

// reseatsSafely keeps a reseat from passing an entry that the old vouchers may have sealed.
func (s *Session) reseatsSafely(c *candidate) error {
	for _, b := range s.Record.Votes {
		switch {
		case !c.Header.Reseat:
		case s.passes(c, b, true):
			return fmt.Errorf("%w: this key voted in slot %v for an entry that other vouchers may have sealed",
				ErrReseat, b.Entry.Header.Slot)
		case s.passes(c, b, s.VouchersDestroyed):
			return fmt.Errorf("%w: the reseat passes over an entry that this key voted for, in slot %v; "+
				"if one admin's denial of it is a lie, the old vouchers may have sealed it", ErrTrustsDenials, b.Entry.Header.Slot)
		}
	}
	return nil
}

// followsReseat keeps the old vouchers from sealing a rival of a reseat.
func (s *Session) followsReseat(c *candidate) error {
	for _, b := range s.Record.Votes {
		if b.Entry.Header.Reseat && s.passes(c, b, s.VouchersDestroyed) {
			return fmt.Errorf("%w: this key signed a reseat, and signs only what follows it", ErrReseat)
		}
	}
	return nil
}

// yieldsToReseat keeps this admin able to sign a reseat that has too many votes
// to be denied. Its voters can sign nothing else, so the log would stop for good.
func (s *Session) yieldsToReseat(c *candidate) error {
	for _, n := range s.nodes {
		if n.Header.Reseat && s.line(n) != nil && !s.droppable(n.Judges(), n.Hash) && !above(n.Header.Slot, c.Header.Slot) &&
			n.Hash != c.Header.Hash() && s.rivals(c, n, true) {
			return fmt.Errorf("%w: a reseat has too many votes to be passed over", ErrReseat)
		}
	}
	return nil
}

// passes reports whether c leaves out a vote whose entry may yet be accepted beside it.
func (s *Session) passes(c *candidate, b Ballot, trusting bool) bool {
	h, n := &b.Entry.Header, s.l.Node(b.Vote.Entry)
	if n == nil {
		overtaken := func(r chain.Ref) bool { return r.Position <= s.head.Header.Position && !s.l.Accepted(r) }
		return h.Position > s.head.Header.Position && !overtaken(h.Admins) &&
			(!trusting && !h.Reseat || h.Admins != c.Header.Admins || !slices.Contains(c.Header.Drops, b.Vote.Entry))
	}
	return s.rivals(c, n, trusting)
}

// rivals reports whether n and c could both be accepted, and fork the log. That a
// saved entry holds n's slot proves nothing here: one double-signer can save both.
// Nor, unless trusting, do the denials of an ordinary entry: one liar can complete
// both its quorum and theirs. A reseat's larger quorum leaves room for liars.
func (s *Session) rivals(c *candidate, n *chain.Node, trusting bool) bool {
	if n.Roster == nil || s.extends(c.parent, n) {
		return false
	}
	denied := func(p *chain.Node) bool { return !p.Saved && (trusting || p.Header.Reseat) && s.disproves(c, p) }
	if slices.ContainsFunc(s.ancestry(n), denied) {
		return false
	}
	// Two reseats to one set are two slots to that set, which seals only one.
	set := s.reseatedTo(n)
	if c.Header.Reseat {
		return set != c.parent.Extend(c.Header, c.Body).Sealers().ID
	}
	return set == wire.Hash{} || set != s.reseatedTo(c.parent)
}

// disproves reports whether c can be saved only if n never was.
func (s *Session) disproves(c *candidate, n *chain.Node) bool {
	denies := func(h *chain.Header, judges *roster.Authority) bool {
		return slices.Contains(h.Drops, n.Hash) && h.Margin >= margin(n.Judges(), judges)
	}
	return denies(&c.Header, c.parent.Roster.Authority()) ||
		slices.ContainsFunc(s.ancestry(c.parent), func(p *chain.Node) bool { return denies(&p.Header, p.Judges()) })
}

// margin returns how many extra denials by the admins now make sure that n-k+1
// of the admins then are among them. Only those show that an entry was never saved.
func margin(then, now *roster.Authority) uint8 {
	certain := len(among(adminKeys(now), adminKeys(then))) - now.K + 1
	return uint8(max(len(then.Admins)-then.K+1-certain, 0))
}

// reseatedTo returns the voucher set that the last unaccepted reseat up to n installs, if there is one.
func (b *board) reseatedTo(n *chain.Node) wire.Hash {
	for _, p := range b.ancestry(n) {
		if p.Header.Reseat {
			return p.Sealers().ID
		}
	}
	return wire.Hash{}
}

// ancestry returns an entry that extends the head, and then its unaccepted ancestors.
func (b *board) ancestry(n *chain.Node) (nodes []*chain.Node) {
	for ; n != b.head; n = b.l.Node(n.Header.Parent) {
		nodes = append(nodes, n)
	}
	return nodes
}

// denyRivals has an opener deny the entries across a reseat from it. It names
// as few as it can, because each needs n-k+1 of the voters to deny it.
func (s *Session) denyRivals(p *chain.Proposal) error {
	for _, n := range s.nodes {
		if n.Saved || n.Roster == nil || (!p.Reseat && !n.Header.Reseat) || !s.droppable(n.Judges(), n.Hash) {
			continue
		}
		e, err := s.l.Draft(*p)
		if err != nil {
			return err
		}
		c, err := s.open(e)
		if err != nil {
			return err
		}
		if s.rivals(c, n, true) {
			p.Drops = append(p.Drops, n.Hash)
			p.Margin = max(p.Margin, margin(n.Judges(), c.parent.Roster.Authority()))
		}
	}
	return nil
}
