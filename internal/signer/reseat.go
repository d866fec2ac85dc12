package signer

import (
	"fmt"
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/wire"
)

// A reseat is sealed by other vouchers than its rivals are, so vouchers cannot
// keep both from being accepted. These rules, R1 to R3, keep both from being
// saved. A vote on a motion commits to no entry, so rival motions block nothing.

// declaresVotes is R1: a motion names each entry that it passes over and this admin
// voted for. A vote on it thus denies all the others, whether or not anyone holds them.
func (s *Session) declaresVotes(c *candidate) error {
	if !c.Header.Motion() {
		return nil
	}
	for _, b := range s.Record.Votes {
		if s.passes(c.parent, b) && !b.Entry.Header.Motion() && !slices.Contains(c.Header.Drops, b.Vote.Entry) {
			return fmt.Errorf("%w: it does not name the entry that this key voted for in slot %v", ErrUnaccounted, b.Entry.Header.Slot)
		}
	}
	return nil
}

// passes reports whether a child of parent leaves out a vote whose entry may yet be accepted.
func (s *Session) passes(parent *chain.Node, b Ballot) bool {
	if n := s.l.Node(b.Vote.Entry); n != nil {
		return n.Roster != nil && !s.extends(parent, n)
	}
	return !s.Record.offChain(s.l, &b.Entry.Header)
}

// confirmsSafely is R2.
func (s *Session) confirmsSafely(c *candidate) error {
	switch {
	case !c.Header.Confirms() || s.proven(c.parent, distrust):
		return nil
	case !s.proven(c.parent, trust):
		return fmt.Errorf("%w: it passes over an entry that the old vouchers may have sealed", ErrReseat)
	}
	if slices.ContainsFunc(s.bases(anything), func(base *chain.Node) bool { return s.slack(base, voters(c.parent), distrust) > 0 }) {
		return fmt.Errorf("%w: it passes over an entry that a reseat could follow instead", ErrReseat)
	} else if !s.VouchersDestroyed {
		return fmt.Errorf("%w: no reseat is safe if an admin lies, because the old vouchers may then have sealed an entry "+
			"that it passes over", ErrTrustsDenials)
	}
	return nil
}

// followsReseat is R3. It keeps the old vouchers from sealing a rival of a reseat.
func (s *Session) followsReseat(c *candidate) error {
	for _, b := range s.Record.Votes {
		h, n := &b.Entry.Header, s.l.Node(b.Vote.Entry)
		if !c.Header.Reseat && h.Motion() && !h.Recall && (n == nil && s.passes(c.parent, b) || n != nil && s.stands(n, c.parent)) {
			return fmt.Errorf("%w: this key signed a reseat, and signs only what follows it", ErrReseat)
		}
	}
	return nil
}

// yieldsToReseat keeps this admin from making rivals for a reseat that has too many votes to be denied.
func (s *Session) yieldsToReseat(c *candidate) error {
	for _, n := range s.motions() {
		// Its own judges may be keys that one admin has made up, in entries that nobody else signed.
		deniable := s.droppable(n.Judges(), n.Hash) || s.droppable(s.tip.Roster.Authority(), n.Hash)
		if !c.Header.Reseat && !deniable && s.stands(n, c.parent) {
			return fmt.Errorf("%w: a reseat has too many votes to be passed over", ErrReseat)
		}
	}
	return nil
}

// stands reports whether a motion may be confirmed, in conflict with a child of parent.
func (b *board) stands(motion, parent *chain.Node) bool {
	if motion.Roster == nil || motion.Header.Recall {
		return false
	}
	confirmation := b.confirmation(motion)
	return !b.extends(parent, confirmation) && b.disproof(confirmation, nil, distrust) <= 0
}

// proven reports whether a motion is carried, and nothing that it passes over can have been saved.
func (b *board) proven(motion *chain.Node, lying suspicion) bool {
	parent := b.l.Node(motion.Header.Parent)
	if motion.Header.Recall || !b.l.Carried(motion) || b.overlap(parent, voters(motion), lying) <= 0 {
		return false
	}
	if slices.ContainsFunc(b.adopted(motion), func(n *chain.Node) bool { return b.overtakes(n, voters(motion)) }) {
		return false
	}
	for _, drop := range motion.Header.Drops {
		deniers := filter(voters(motion), func(key wire.Key) bool { return denies(motion, key, drop) })
		if b.l.Node(drop) == nil && b.overlap(parent, deniers, lying) <= 0 {
			return false
		}
	}
	return every(b.rivals(parent), func(n *chain.Node) bool {
		// R3 covers what was signed later.
		return !n.Saved && above(n.Header.Slot, motion.Header.Slot) || b.disproof(n, nil, lying) > 0
	})
}

// rivals returns the entries that might be sealed instead of a reseat after parent.
// Once a confirmation is saved, R2 and R3 have ruled out all that do not extend it.
func (b *board) rivals(parent *chain.Node) []*chain.Node {
	chosen := b.head
	if i := slices.IndexFunc(b.ancestry(parent), func(n *chain.Node) bool { return n.Saved && n.Header.Reseat }); i >= 0 {
		chosen = b.ancestry(parent)[i]
	}
	return filter(b.nodes, func(n *chain.Node) bool {
		return n.Roster != nil && !n.Header.Motion() && !b.extends(parent, n) && (n.Saved || b.extends(n, chosen))
	})
}

// motions returns the motions and recalls that extend the head, highest first.
func (b *board) motions() []*chain.Node {
	motions := filter(b.nodes, func(n *chain.Node) bool { return n.Header.Motion() && n.Roster != nil })
	slices.Reverse(motions)
	return motions
}

// confirmation returns a motion's, with no votes if it is not held.
func (b *board) confirmation(motion *chain.Node) *chain.Node {
	c := motion.Confirmation()
	if held := b.l.Node(c.Hash); held != nil {
		return held
	}
	return c
}

// ancestry returns an entry that extends the head, and then its unaccepted ancestors.
func (b *board) ancestry(n *chain.Node) (nodes []*chain.Node) {
	for ; n != b.head; n = b.l.Node(n.Header.Parent) {
		nodes = append(nodes, n)
	}
	return nodes
}

// adopted returns the entries up to parent that only a motion's votes would save.
func (b *board) adopted(parent *chain.Node) []*chain.Node {
	nodes := b.ancestry(parent)
	if i := slices.IndexFunc(nodes, func(n *chain.Node) bool { return n.Saved }); i >= 0 {
		return nodes[:i]
	}
	return nodes
}
