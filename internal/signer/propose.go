package signer

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/lists"
	"qmesh/internal/roster"
	"qmesh/internal/signer/safety"
	"qmesh/internal/wire"
)

// proposeOnBase drafts and signs an entry on a saved parent, with everything wanted.
func (s *Session) proposeOnBase(again bool) error {
	base := s.Base()
	if s.Frozen && s.Thaws(&base.Header) && base != s.Head {
		return fmt.Errorf("%w: the thaw must be accepted before anything can follow it", ErrUnsealed)
	}
	changes, _ := s.due(base)
	// Rivals may follow this order. An undoing has no time, and so stays behind its change.
	made := func(c *named) int64 { return cmp.Or(c.Made, math.MaxInt64) }
	slices.SortStableFunc(changes, func(a, b *named) int { return cmp.Compare(made(a), made(b)) })
	p, passesOver, err := s.opener(base, changes)
	slot, a := nextSlot(base), base.Roster.Authority()
	needsOpener := again || s.Frozen || len(s.rules.Duties(base)) > 0 || !safety.Above(slot, safety.Higher(s.Bar, s.Record.Top()))
	// An opener lets every admin sign, but one that passes a change over makes
	// its backers start again. A rival in the same slot leaves them be.
	contested := len(p.Lists)+len(p.Drops) > 0 && (!passesOver || len(s.free(a, slot)) < a.K)
	switch {
	case !needsOpener && !contested:
		return s.propose(base, chain.Proposal{Changes: plain(changes)})
	case err != nil:
		return err
	}
	return s.propose(base, p)
}

// enqueue drafts and signs an entry at the end of a queue. A removal from before goes there as a new change
// with the same keys, or two chains could order it both ways round, and with it the changes beside it.
func (s *Session) enqueue(end *chain.Node, missing []*named) error {
	changes := plain(missing)
	for i, c := range missing {
		if slices.Contains(s.fresh, c.id) {
			continue
		}
		if _, err := io.ReadFull(s.rand, changes[i].Nonce[:]); err != nil {
			return err
		}
	}
	return s.propose(end, chain.Proposal{Changes: changes})
}

// opener plans an entry that starts a term after base. It lists every later
// entry, so that any admin can sign it, and reports whether it passes over a
// change that could otherwise still land. The error is for one it cannot pass.
func (s *Session) opener(base *chain.Node, changes []*named) (p chain.Proposal, passesOver bool, stuck error) {
	p = chain.Proposal{Parent: base.Hash, Term: max(s.Record.Top().Term, s.Bar.Term) + 1, Changes: plain(changes)}
	if s.Frozen {
		p.Proofs = s.Ledger.Proofs()
	}
	carried := map[wire.Hash]bool{}
	for _, c := range changes {
		carried[c.id] = true
	}
	a, room := base.Roster.Authority(), maxCancelled
	for _, e := range s.affordable(base, carried) {
		h := &e.Header
		p.Lists, p.Term = append(p.Lists, e), max(p.Term, h.Slot.Term+1)
		held, ids, err := s.Contents(e)
		if err != nil {
			return p, true, err
		}
		dead := s.Void(h) || h.Reseat
		for i, id := range ids {
			switch c := &held[i]; {
			case carried[id] || s.Ledger.Fate(id, c.Base, base.Hash) == chain.Landed:
			case s.rules.Abandons(c, id):
				p.Omit = append(p.Omit, id)
			case dead || c.OnlyRemoves():
				p.Omit, passesOver = append(p.Omit, id), passesOver || !dead && s.mayLand(c, id)
			case s.cancels(c, id) && !carried[revoked(c, id)] && len(wire.Encode(c)) <= room:
				cancel := safety.Cancel(c.Base, id)
				carried[id], carried[cancel.ID()], room = true, true, room-len(wire.Encode(c))
				p.Changes = append(p.Changes, cancel)
			case s.rules.Allowed(c, id) && (!s.Droppable(a, id) || c.Cancels != wire.Hash{}):
				carried[id] = true
			default:
				p.Drops, passesOver = append(p.Drops, id), passesOver || s.mayLand(c, id)
				if !s.Droppable(a, id) {
					stuck = safety.Undroppable(c)
				}
			}
		}
	}
	p.Unheld = s.othersUnheld(p.Lists)
	p.Omit = lists.Filter(lists.Without(p.Omit, p.Drops), func(id wire.Hash) bool { return !carried[id] })
	return p, passesOver, stuck
}

// maxUnheld bounds the entries that an opener lists on other admins' word.
const maxUnheld = 64

// othersUnheld returns what some openers list and this admin does not hold, if it must itself list a vote that no
// device holds. Two such admins could otherwise never sign each other's openers. Anyone else lists only what it can see.
func (s *Session) othersUnheld(listed []chain.Entry) (hashes []wire.Hash) {
	if lists.Every(listed, func(e chain.Entry) bool { return s.Ledger.Node(e.Header.Hash()) != nil }) {
		return nil
	}
	for _, e := range slices.Backward(listed) {
		for _, hash := range e.Header.Lists {
			if _, held := s.rules.Entry(hash); !held && len(hashes) < maxUnheld && !slices.Contains(hashes, hash) {
				hashes = append(hashes, hash)
			}
		}
	}
	return hashes
}

// revoked returns the id of the change that would cancel the cancellation of another.
func revoked(c *roster.Change, id wire.Hash) wire.Hash {
	cancel := safety.Cancel(c.Base, id)
	again := safety.Cancel(c.Base, cancel.ID())
	return again.ID()
}

// mayLand reports whether a change that this admin leaves out is one that the others may yet save.
func (s *Session) mayLand(c *roster.Change, id wire.Hash) bool {
	backed := s.held[id] == nil || s.backed(s.held[id])
	return backed && !s.rules.Allowed(c, id) && len(s.Rejecters(c, id)) < 2
}

// maxCancelled bounds the bytes that an opener carries only to cancel them. The rest needs denials.
const maxCancelled = 64 << 10

// cancels reports whether this admin would log a change and cancel it, rather than count on denials.
// It would if a signer regrets the change, since that admin cannot deny it, if another has begun to cancel it, or if denials have fallen short.
func (s *Session) cancels(c *roster.Change, id wire.Hash) bool {
	cancel, h := safety.Cancel(c.Base, id), s.held[id]
	possible := h != nil && safety.Reversible(c) && s.Head.Roster.CheckFormat(&cancel) == nil
	possible = possible && (c.Cancels == wire.Hash{} || !s.rules.Allowed(c, id)) // that one is carried as it is
	if !possible || !s.rules.Allowed(&cancel, cancel.ID()) || s.Ledger.Fate(cancel.ID(), c.Base, s.Base().Hash) != chain.Absent {
		return false
	}
	rejecters := s.Rejecters(c, id)
	return len(s.MayDeny(rejecters, id)) < len(rejecters) || s.held[cancel.ID()] != nil || slices.ContainsFunc(s.Nodes, func(n *chain.Node) bool {
		return len(n.Votes) >= n.Needs() && slices.Contains(n.Header.Drops, id)
	})
}

// affordable is superseded, less the largest entries if there is no room to drop all their changes.
// Only their voters cannot sign the opener then, so one admin cannot crowd the others out.
func (s *Session) affordable(base *chain.Node, carried map[wire.Hash]bool) []chain.Entry {
	entries, drops := s.superseded(base), map[wire.Hash][]wire.Hash{}
	if len(s.held) <= chain.MaxListed {
		return entries
	}
	for _, n := range s.Nodes {
		if !n.Saved && !n.Header.Reseat && !s.Record.Voted(n.Hash) {
			drops[n.Hash] = lists.Filter(n.IDs, func(id wire.Hash) bool { return !carried[id] && !s.held[id].removal })
		}
	}
	slices.SortStableFunc(entries, func(a, b chain.Entry) int { return len(drops[a.Header.Hash()]) - len(drops[b.Header.Hash()]) })
	room := chain.MaxListed / 2 // the rest is for this admin's own votes
	return lists.Filter(entries, func(e chain.Entry) bool {
		room -= len(drops[e.Header.Hash()])
		return room >= 0
	})
}

// superseded returns, once each, the entries that any admin may need an opener after base to list.
func (s *Session) superseded(base *chain.Node) []chain.Entry {
	entries, listed := s.rules.Duties(base), map[wire.Hash]bool{}
	for _, n := range s.Nodes {
		if safety.Above(n.Header.Slot, base.Header.Slot) && n.Header.Slot.Term < s.rules.MaxTerm() {
			entries = append(entries, n.Entry)
		}
	}
	return lists.Filter(entries, func(e chain.Entry) bool {
		hash := e.Header.Hash()
		defer func() { listed[hash] = true }()
		return !listed[hash]
	})
}

// propose completes a proposal with the unlogged removals, and signs it.
func (s *Session) propose(parent *chain.Node, p chain.Proposal) error {
	p.Parent = parent.Hash
	s.handOver(&p)
	ordered := lists.Filter(s.Unlogged, func(key wire.Key) bool { return !safety.Removed(parent.Roster, key) })
	for i := range p.Changes {
		ordered = lists.Without(ordered, p.Changes[i].Remove)
	}
	if len(ordered) > 0 {
		c := roster.Change{Base: s.Head.Header.Position, Remove: ordered}
		if err := s.addSecret(&c); err != nil {
			return err
		}
		p.Changes = append(slices.Clip(p.Changes), c)
	}
	e, err := s.Ledger.Draft(p)
	if err != nil {
		return err
	}
	return s.vote(e)
}
