package safety

import (
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// A reseat is sealed by other vouchers than its rivals are, so vouchers cannot
// keep both from being accepted. These rules, R1 to R3, keep both from being
// saved. A vote on a motion commits to no entry, so rival motions block nothing.

// declaresVotes is R1: a motion names each entry that it passes over and this admin
// voted for. A vote on it thus denies all the others, whether or not anyone holds them.
func (s *Signer) declaresVotes(c *candidate) error {
	if !c.Header.Motion() {
		return nil
	}
	for _, b := range s.Record.Votes {
		if s.Passes(c.parent, b) && !b.Entry.Header.Motion() && !slices.Contains(c.Header.Drops, b.Vote.Entry) {
			return fmt.Errorf("%w: it does not name the entry that this key voted for in slot %v", ErrUnaccounted, b.Entry.Header.Slot)
		}
	}
	for _, e := range s.Record.Doubted {
		if hash := e.Header.Hash(); s.Passes(c.parent, Ballot{Entry: e, Vote: chain.Vote{Entry: hash}}) && !slices.Contains(c.Header.Drops, hash) {
			return fmt.Errorf("%w: it does not name the entry that this key may have voted for in slot %v", ErrUnaccounted, e.Header.Slot)
		}
	}
	return nil
}

// Passes reports whether a child of parent leaves out a vote whose entry may yet be accepted.
func (s *Signer) Passes(parent *chain.Node, b Ballot) bool {
	if n := s.Ledger.Node(b.Vote.Entry); n != nil {
		return n.Roster != nil && !s.Extends(parent, n)
	}
	return !s.Record.offChain(s.Ledger, &b.Entry.Header)
}

// confirmsSafely is R2.
func (s *Signer) confirmsSafely(c *candidate) error {
	switch {
	case !c.Header.Confirms() || s.Proven(c.parent, s.DistrustMarked):
		return nil
	case !s.Proven(c.parent, Trust):
		return fmt.Errorf("%w: it passes over an entry that the old vouchers may have sealed", ErrReseat)
	case !s.VouchersDestroyed:
		return fmt.Errorf("%w: no reseat is safe if an admin lies or has lost a vote, because the old vouchers may then have sealed an entry "+
			"that it passes over", ErrTrustsDenials)
	}
	if kept := lists.Among(s.Unheard, c.parent.Roster.Authority().Vouchers); len(kept) > 0 {
		return fmt.Errorf("%w: it keeps %s as a voucher, which is thus not destroyed, and may hold an entry that it passes over; "+
			"switch that on, or remove it", ErrReseat, c.parent.Roster.Label(kept[0]))
	}
	return nil
}

// followsReseat is R3. It keeps the old vouchers from sealing a rival of a reseat.
func (s *Signer) followsReseat(c *candidate) error {
	for _, b := range s.Record.Votes {
		h, n := &b.Entry.Header, s.Ledger.Node(b.Vote.Entry)
		if c.Header.Reseat || !h.Motion() || h.Recall {
			continue
		}
		if n == nil && s.Passes(c.parent, b) || n != nil && s.Stands(n, c.parent) {
			return fmt.Errorf("%w: this key signed a reseat, and signs only what follows it", ErrReseat)
		}
	}
	return nil
}

// yieldsToReseat keeps this admin from making rivals for a reseat that has too many votes to be denied.
func (s *Signer) yieldsToReseat(c *candidate) error {
	for _, n := range s.Motions() {
		// Its own judges may be keys that one admin has made up, in entries that nobody else signed.
		deniable := s.Droppable(n.Judges(), n.Hash) || s.Droppable(s.Tip.Roster.Authority(), n.Hash)
		if !c.Header.Reseat && !deniable && s.Stands(n, c.parent) {
			return fmt.Errorf("%w: a reseat has too many votes to be passed over", ErrReseat)
		}
	}
	return nil
}

// Stands reports whether a motion may be confirmed, in conflict with a child of parent.
func (v *View) Stands(motion, parent *chain.Node) bool {
	if motion.Roster == nil || motion.Header.Recall {
		return false
	}
	confirmation := v.Confirmation(motion)
	return !v.Extends(parent, confirmation) && v.Disproof(confirmation, nil, Distrust) <= 0
}

// Proven reports whether a motion is carried, and nothing that it passes over can have been saved.
func (v *View) Proven(motion *chain.Node, lying Suspicion) bool {
	parent := v.Parent(motion)
	if motion.Header.Recall || !v.Ledger.Carried(motion) || v.Overlap(parent, Voters(motion), lying) <= 0 {
		return false
	}
	if slices.ContainsFunc(v.Adopts(motion), func(n *chain.Node) bool { return v.Overtakes(n, Voters(motion)) }) {
		return false
	}
	for _, drop := range motion.Header.Drops {
		deniers := lists.Filter(Voters(motion), func(key wire.Key) bool { return Denies(motion, key, drop) })
		if v.Ledger.Node(drop) == nil && v.Overlap(parent, deniers, lying) <= 0 {
			return false
		}
	}
	return lists.Every(v.Rivals(parent), func(n *chain.Node) bool {
		// R3 covers what was signed later.
		return !n.Saved && Above(n.Header.Slot, motion.Header.Slot) || v.Disproof(n, nil, lying) > 0
	})
}

// Rivals returns the entries that might be sealed instead of a reseat after parent.
// Once a confirmation is saved, R2 and R3 have ruled out all that do not extend it.
func (v *View) Rivals(parent *chain.Node) []*chain.Node {
	chosen := v.Head
	if i := slices.IndexFunc(v.Ancestry(parent), func(n *chain.Node) bool { return n.Saved && n.Header.Reseat }); i >= 0 {
		chosen = v.Ancestry(parent)[i]
	}
	return lists.Filter(v.Nodes, func(n *chain.Node) bool {
		return n.Roster != nil && !n.Header.Motion() && !v.Extends(parent, n) && (n.Saved || v.Extends(n, chosen))
	})
}

// Motions returns the motions and recalls that extend the head, highest first.
func (v *View) Motions() []*chain.Node {
	motions := lists.Filter(v.Nodes, func(n *chain.Node) bool { return n.Header.Motion() && n.Roster != nil })
	slices.Reverse(motions)
	return motions
}

// Confirmation returns a motion's, with no votes if it is not held.
func (v *View) Confirmation(motion *chain.Node) *chain.Node {
	c := motion.Confirmation()
	if held := v.Ledger.Node(c.Hash); held != nil {
		return held
	}
	return c
}

// Adopts returns the entries up to parent that only a motion's votes would save.
func (v *View) Adopts(parent *chain.Node) []*chain.Node {
	nodes := v.Ancestry(parent)
	if i := slices.IndexFunc(nodes, func(n *chain.Node) bool { return n.Saved }); i >= 0 {
		return nodes[:i]
	}
	return nodes
}

// LastSaved returns the last saved entry up to parent.
func (v *View) LastSaved(parent *chain.Node) *chain.Node {
	if adopted := v.Adopts(parent); len(adopted) > 0 {
		return v.Ledger.Node(adopted[len(adopted)-1].Header.Parent)
	}
	return parent
}

// LeftOver reports whether a motion that keeps the vouchers has been confirmed by
// some. It was made to finish a reseat that then got through without it. It may be
// too late for a recall, so it is finished too.
func (v *View) LeftOver() bool {
	return slices.ContainsFunc(v.IdleMotions(), func(n *chain.Node) bool { return v.Ledger.Carried(n) && len(v.Confirmation(n).Votes) > 0 })
}

// IdleMotions returns those that would keep the vouchers, and still bind their voters.
func (v *View) IdleMotions() []*chain.Node {
	return lists.Filter(v.Motions(), func(n *chain.Node) bool { return v.KeepsVouchers(n.Roster) && v.Stands(n, v.Tip) })
}

// KeepsVouchers reports whether a roster has the same vouchers as the tip.
func (v *View) KeepsVouchers(r *roster.Roster) bool {
	return r.Authority().SameVouchers(v.Tip.Roster.Authority())
}
