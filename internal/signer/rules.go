package signer

import (
	"fmt"
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/wire"
)

// maxTermJump keeps one admin from using up the terms (A1).
const maxTermJump = 1000

// The reasons why an admin does not sign an entry.
const (
	ErrBehind        wire.Refusal = "device-behind"
	ErrNotUpward     wire.Refusal = "already-voted"
	ErrOutOfOrder    wire.Refusal = "out-of-order"
	ErrUnaccounted   wire.Refusal = "unaccounted"
	ErrUndroppable   wire.Refusal = "undroppable"
	ErrUnsealed      wire.Refusal = "awaiting-seal"
	ErrHandover      wire.Refusal = "strands-a-removal"
	ErrRetiring      wire.Refusal = "retiring"
	ErrReseat        wire.Refusal = "reseat"
	ErrTrustsDenials wire.Refusal = "trusts-denials"
	ErrFrozen        wire.Refusal = "frozen"
	ErrUnapproved    wire.Refusal = "unapproved"
)

// A candidate is an entry put to the rules. It need not be in the ledger yet.
type candidate struct {
	chain.Entry
	chain.Body
	ids    []wire.Hash
	parent *chain.Node
}

func (s *Session) open(e chain.Entry) (*candidate, error) {
	body, err := e.Open()
	if err != nil {
		return nil, err
	}
	c := &candidate{Entry: e, Body: body, parent: s.l.Node(e.Header.Parent)}
	if c.parent == nil || c.parent.Roster == nil || !s.extends(c.parent, s.lock) {
		return nil, fmt.Errorf("%w: it does not extend what the vouchers have locked", ErrOutOfOrder)
	}
	_, c.ids, err = s.contents(e)
	return c, err
}

// check applies every rule but A2, which depends on the votes cast just before.
func (s *Session) check(c *candidate) error {
	for _, rule := range []func(*candidate) error{
		s.upward, s.unfrozen, s.settledAdmins, s.accountsForThePast, s.dropsOnlyTheUnsaved, s.keepsOrder,
		s.handsOver, s.declaresVotes, s.confirmsSafely, s.followsReseat, s.yieldsToReseat, s.approvedByOwner,
	} {
		if err := rule(c); err != nil {
			return err
		}
	}
	return nil
}

// upward is A1. A view that is not behind also keeps the last clause of A5:
// the entry extends every accepted entry that this admin has built on.
func (s *Session) upward(c *candidate) error {
	switch slot := c.Header.Slot; {
	case s.behind() && (!c.Header.Reseat || !s.extendsSeen(c.parent)):
		return errBehind
	case !above(slot, s.Record.top()):
		return fmt.Errorf("%w: this key has signed slot %v", ErrNotUpward, s.Record.top())
	case slot.Term > s.maxTerm():
		return fmt.Errorf("%w: term %d is too far ahead", ErrOutOfOrder, slot.Term)
	}
	return nil
}

var errBehind = fmt.Errorf("%w: this key has seen a newer log than this device holds", ErrBehind)

func (s *Session) behind() bool    { return above(s.Record.Seen, s.head.Header.Slot) }
func (s *Session) maxTerm() uint64 { return max(s.Record.top().Term, s.bar.Term) + maxTermJump }

// extendsSeen reports whether an entry extends the newest that this admin saw accepted.
// A reseat must make do with that, since the seal may be gone with the vouchers.
func (s *Session) extendsSeen(n *chain.Node) bool {
	seen := s.l.Node(s.Record.Head)
	return seen != nil && s.extends(n, seen)
}

// inOrder is A2.
func (s *Session) inOrder(c *candidate) error {
	if !c.Header.Reseat && !c.parent.Saved && (c.Header.Opener() || !s.Record.voted(c.parent.Hash)) {
		return fmt.Errorf("%w: its parent is not saved", ErrOutOfOrder)
	}
	return nil
}

func (s *Session) unfrozen(c *candidate) error {
	if s.frozen && !c.Header.Reseat && !s.thaws(&c.Header) {
		return s.errFrozen()
	}
	return nil
}

func (s *Session) errFrozen() error {
	return fmt.Errorf("%w: %s signed twice, and nothing else is logged until a thaw",
		ErrFrozen, list(adminNames(s.head.Roster.Authority(), s.l.Convicted())))
}

// settledAdmins is A5's wait. With the ledger's own checks it also gives A6.
func (s *Session) settledAdmins(c *candidate) error {
	if !c.parent.Roster.Authority().IsAdmin(s.self) {
		return fmt.Errorf("%w: key %s", chain.ErrNotAdmin, s.self.Short())
	}
	if !c.Header.Reseat && !s.l.Accepted(c.Header.Admins) {
		return fmt.Errorf("%w: a change of admins must be accepted before anything can follow it", ErrUnsealed)
	}
	return nil
}

// duties returns the entries that an opener on parent must list for this admin
// to sign it: its own later votes, and saved entries with changes left to land.
func (s *Session) duties(parent *chain.Node) []chain.Entry {
	var entries []chain.Entry
	for _, b := range s.Record.Votes {
		if above(b.Entry.Header.Slot, parent.Header.Slot) && !b.Entry.Header.Reseat {
			entries = append(entries, b.Entry)
		}
	}
	return append(entries, s.owed(parent)...)
}

// owed returns the saved entries with changes that have not landed by parent.
func (s *Session) owed(parent *chain.Node) (entries []chain.Entry) {
	for _, n := range s.nodes {
		if n.Saved && !n.Void && slices.ContainsFunc(n.IDs, func(id wire.Hash) bool { return s.absent(s.held[id], parent) }) {
			entries = append(entries, n.Entry)
		}
	}
	return entries
}

// accountsForThePast is A3.
func (s *Session) accountsForThePast(c *candidate) error {
	if !c.Header.Opener() {
		return nil
	}
	for _, e := range s.duties(c.parent) {
		if !slices.Contains(c.Header.Lists, e.Header.Hash()) {
			return fmt.Errorf("%w: it does not list the entry in slot %v", ErrUnaccounted, e.Header.Slot)
		}
	}
	return nil
}

// dropsOnlyTheUnsaved is A4. Each admin answers for the entries that it voted
// for or knows to be saved, which is enough, because any two quorums meet.
func (s *Session) dropsOnlyTheUnsaved(c *candidate) error {
	if !c.Header.Opener() || c.Header.Recall {
		return nil
	}
	for _, e := range s.duties(s.anchor(c.parent)) {
		h, n := &e.Header, s.l.Node(e.Header.Hash())
		// R2 and R3 see to it that a reseat and its rivals are not both saved.
		if s.void(h) || s.lost(h) || h.Reseat || c.Header.Reseat && n != nil && n.Roster != nil {
			continue
		}
		changes, ids, err := s.contents(e)
		if err != nil {
			return err
		}
		saved := n != nil && n.Saved
		for i, id := range ids {
			change := &changes[i]
			// The entries that would tell a change's fate may be gone with the vouchers. R2 then judges it.
			fate := s.l.Fate(id, change.Base, c.parent.Hash)
			kept := slices.Contains(c.ids, id) || fate == chain.Landed || fate == chain.Unknown && c.Header.Motion() && n != nil
			// Denials by later admins prove nothing about a quorum of earlier ones.
			denied := slices.Contains(c.Header.Drops, id) && h.Admins == c.Header.Admins
			if !kept && (saved || (!denied && !change.OnlyRemoves())) {
				return s.errUndroppable(change)
			}
		}
	}
	return nil
}

// keepsOrder is the rest of A4: carried changes stand in their order, ahead of
// new ones. An admin can judge that only by the listed entries that it holds.
func (s *Session) keepsOrder(c *candidate) error {
	var known []chain.Entry
	for _, hash := range c.Header.Lists {
		if e, ok := s.entry(hash); ok {
			known = append(known, e)
		}
	}
	order, err := s.l.CarryOrder(known)
	if err != nil {
		return err
	}
	want, got := among(order, c.ids), among(c.ids, order)
	if len(known) == len(c.Header.Lists) {
		got = c.ids[:len(want)]
	}
	if !slices.Equal(want, got) {
		return fmt.Errorf("%w: it reorders the changes that it carries", ErrOutOfOrder)
	}
	return nil
}

func (s *Session) entry(hash wire.Hash) (chain.Entry, bool) {
	if n := s.l.Node(hash); n != nil {
		return n.Entry, true
	}
	i := slices.IndexFunc(s.Record.Votes, func(b Ballot) bool { return b.Vote.Entry == hash })
	if i < 0 {
		return chain.Entry{}, false
	}
	return s.Record.Votes[i].Entry, true
}

// denied returns the drops of an opener that this admin never voted for.
func (s *Session) denied(c *candidate) ([]wire.Hash, error) {
	drops := c.Header.Drops
	for _, b := range s.Record.Votes {
		if len(drops) == 0 {
			break
		}
		_, ids, err := s.contents(b.Entry)
		if err != nil {
			return nil, err
		}
		if b.Entry.Header.Motion() {
			ids = nil
		}
		drops = without(drops, append(slices.Clip(ids), b.Vote.Entry))
	}
	return drops, nil
}

// handsOver keeps a change of admins from stranding a removal order.
func (s *Session) handsOver(c *candidate) error {
	var removes []wire.Key
	admins := false
	for i := range c.Changes {
		removes, admins = append(removes, c.Changes[i].Remove...), admins || touchesAdmins(&c.Changes[i])
	}
	// An opener may need this vote to get the retirement itself saved. At worst
	// its order ends up outdated, and the next admins complete it.
	if s.retiring && s.unsigned(removes) && !c.Header.Opener() {
		return errRetiring
	}
	if c.Header.Motion() && slices.ContainsFunc(s.adopted(c.parent), func(n *chain.Node) bool { return s.unsigned(n.Removes) }) {
		return fmt.Errorf("%w: it adopts a removal whose order this key has not signed", ErrUnapproved)
	}
	if !admins {
		return nil
	}
	after, _ := c.parent.Roster.Apply(c.Changes...)
	left := filter(without(s.signedRemovals(), c.Handover), func(key wire.Key) bool { return !removed(after, key) })
	if len(left) > 0 && !after.Authority().SameAdmins(c.parent.Roster.Authority()) {
		return fmt.Errorf("%w: it omits the removal of %s", ErrHandover, left[0].Short())
	}
	return nil
}

var errRetiring = fmt.Errorf("%w: this key voted for its own retirement, so it signs no new removal", ErrRetiring)

func (s *Session) votedToRetire() bool {
	return slices.ContainsFunc(s.nodes, func(n *chain.Node) bool {
		return n.Roster != nil && !n.Roster.Authority().IsAdmin(s.self) && s.Record.voted(n.Hash) && (s.extends(s.tip, n) || s.line(n) != nil)
	})
}
