package signer

import (
	"fmt"
	"io"
	"slices"
	"sync"

	"qmesh/internal/chain"
	"qmesh/internal/roster"
	"qmesh/internal/secret"
	"qmesh/internal/wire"
)

// An Admin is a key and its record. Sessions change the record in place.
type Admin struct {
	Key    wire.Signer
	Record *Record
	// Rand supplies nonces and group secrets.
	Rand io.Reader
	// Wrap is nil for secret.Wrap, whose output the simulator could not replay.
	Wrap func(wire.Scope, secret.Secret, []wire.Key) (secret.Envelope, error)
	// VouchersDestroyed is the owner's word that the old vouchers' keys are gone. Where
	// no reseat is safe against a lying admin, it lets this one confirm on trust (R2).
	VouchersDestroyed bool
}

// A Session is one sitting of one admin, on its own copy of a ledger.
type Session struct {
	Admin
	*board
	self wire.Key
	// Adopted counts the admin's votes that the ledger held and the record lacked.
	Adopted int

	fresh     []wire.Hash // the changes made in this sitting
	out       chain.Bundle
	approvals []*named // Record.Approved
	surveyed  *Situation
	approved  map[wire.Hash]Approval   // those of Record.Approved that may be signed now
	unwanted  map[wire.Key]bool        // the keys that those remove
	ordered   func() map[wire.Key]bool // the keys that this admin or a quorum has signed against
	retiring  bool
	moved     bool // this sitting has proposed a motion
	insists   bool // this sitting has asked for a reseat by naming its vouchers
}

// Begin brings the record up to date with a ledger, which it does not change.
func (a Admin) Begin(l *chain.Ledger) *Session {
	l = l.Clone()
	s := &Session{Admin: a, self: a.Key.Public(), out: chain.Bundle{Log: l.Scope().Log}}
	a.Record.forget(l)
	s.Adopted = a.Record.adopt(l, s.self)
	// The tool may have died between storing a signature and handing it over.
	// What the ledger refuses here it has already, or cannot place.
	for _, r := range a.Record.Adopts {
		if l.Node(r.Entry.Header.Hash()) == nil {
			_, _ = s.send(l, chain.Bundle{Records: []chain.Record{r}})
		}
	}
	for _, b := range a.Record.Votes {
		if n := l.Node(b.Vote.Entry); n == nil || !n.Voted(s.self) {
			_, _ = s.send(l, chain.Bundle{Records: []chain.Record{{Entry: b.Entry, Votes: []chain.Vote{b.Vote}}}})
		}
	}
	for _, votes := range [][]chain.Vote{a.Record.HeadVotes, a.Record.MotionVotes} {
		if len(votes) == 0 {
			continue
		}
		if n := l.Node(votes[0].Entry); n != nil && !n.Saved {
			_, _ = s.send(l, chain.Bundle{Records: []chain.Record{{Entry: n.Entry, Votes: votes}}})
		}
	}
	for _, o := range a.Record.Orders {
		_, _ = s.send(l, chain.Bundle{Orders: []chain.Order{o}})
	}
	s.board = &board{names: names{}}
	s.listApprovals()
	s.look(l)
	return s
}

// send adds the admin's signatures to the session's ledger and, if that takes
// them, to the result.
func (s *Session) send(l *chain.Ledger, b chain.Bundle) (chain.News, error) {
	b.Log = s.out.Log
	news, err := l.Add(b)
	if err == nil {
		s.out.Records, s.out.Orders = append(s.out.Records, b.Records...), append(s.out.Orders, b.Orders...)
	}
	return news, err
}

func (s *Session) listApprovals() {
	s.approvals = nil
	for _, a := range s.Record.Approved {
		s.approvals = append(s.approvals, s.names.of(&a.Change, a.Change.ID()))
	}
}

// look reads the ledger and the record again, after either has changed.
func (s *Session) look(l *chain.Ledger) {
	s.board = read(l, s.names)
	s.approved, s.unwanted = make(map[wire.Hash]Approval, len(s.approvals)), map[wire.Key]bool{}
	for i, c := range s.approvals {
		// A change older than the history in hand may have landed unseen, and must not land twice.
		if c.removal || l.Fate(c.id, c.Base, s.head.Hash) == chain.Absent {
			s.approved[c.id] = s.Record.Approved[i]
			for _, key := range c.Remove {
				s.unwanted[key] = true
			}
		}
	}
	s.takeStock()
}

// takeStock works out again what depends on this admin's signatures.
func (s *Session) takeStock() {
	s.surveyed, s.retiring = nil, s.votedToRetire()
	s.ordered = sync.OnceValue(func() map[wire.Key]bool { return setOf(slices.Concat(s.signedRemovals(), s.unlogged)) })
}

// doomed reports whether a key's removal is approved or ordered.
func (s *Session) doomed(key wire.Key) bool {
	_, ordered := slices.BinarySearchFunc(s.unlogged, key, wire.Key.Compare)
	return ordered || s.unwanted[key]
}

// Roster returns the membership as it will be once every saved change, and
// every change that this admin approved, is accepted.
func (s *Session) Roster() *roster.Roster {
	r := s.tip.Roster
	if changes, _ := s.wanted(s.tip); len(changes) > 0 {
		r, _ = r.Apply(plain(changes)...)
	}
	return r
}

// Saved returns the membership as it will be once the saved entries are accepted.
func (s *Session) Saved() *roster.Roster { return s.tip.Roster }

// IsAdmin refuses a key that is not an admin's, now, in a saved entry or on the way to a reseat.
func (s *Session) IsAdmin() error {
	judges := func(n *chain.Node) bool { return n.Judges().IsAdmin(s.self) || n.Roster.Authority().IsAdmin(s.self) }
	if !s.head.Roster.Authority().IsAdmin(s.self) && !s.tip.Roster.Authority().IsAdmin(s.self) && !slices.ContainsFunc(s.motions(), judges) {
		return fmt.Errorf("%w: key %s is not an admin of this log", chain.ErrNotAdmin, s.self.Short())
	}
	return nil
}

// Unsent reports whether Sign has work that no surveyed item stands for: signatures
// that the ledger lacked, or a vote on a motion that is left over from a reseat.
func (s *Session) Unsent() bool {
	return !s.out.Empty() || s.leftOver() || len(among(s.toRecall(), s.idleMotions())) > 0
}

// Owes reports whether a surveyed item lacks this admin's vote, and needs no new approval.
func (s *Session) Owes(item Item) bool {
	c := item.Change()
	return item.Stage != Saved && !slices.Contains(item.Signed, AdminName(s.head.Roster.Authority(), s.self)) &&
		(item.Approved || s.allowed(&c, c.ID()))
}

// Published reports whether the other admins can see an item with this one's
// signature on it, or no longer need to.
func (s *Session) Published(item Item) bool {
	c := item.Change()
	if item.pardon {
		return slices.ContainsFunc(s.nodes, func(n *chain.Node) bool { return s.thaws(&n.Header) && n.Roster != nil && n.Voted(s.self) })
	}
	if len(c.Remove) > 0 && len(without(c.Remove, s.signedRemovals())) == 0 || c.OnlyRemoves() && every(c.Remove, s.l.Barred) {
		return true
	}
	h := s.held[c.ID()]
	if h == nil {
		return s.l.Fate(c.ID(), c.Base, s.head.Hash) == chain.Landed
	}
	best := s.bestHolder(h.holders)
	return (best != nil && best.Saved) || slices.ContainsFunc(h.holders, func(n *chain.Node) bool {
		return n.Voted(s.self) && (s.line(n) != nil || n.Header.Motion() && n.Roster != nil)
	}) || best != nil && best.Voted(s.self)
}

// Approve records the owner's approval. It signs nothing.
func (s *Session) Approve(items ...Item) error {
	for _, item := range items {
		s.withdraw(item)
		if item.pardon {
			s.Record.Pardons = append(s.Record.Pardons, item.id)
		}
		if len(item.changes) == 0 {
			continue
		}
		c := item.changes[0]
		if c.Secret == nil && item.orderOnly {
			if err := s.addSecret(&c); err != nil {
				return err
			}
		}
		id := c.ID()
		s.insists = s.insists || item.Reseat && item.asked
		if item.fresh {
			s.fresh = append(s.fresh, id)
		}
		if i := slices.IndexFunc(s.approvals, func(a *named) bool { return a.id == id }); i < 0 {
			s.approvals = append(s.approvals, s.names.of(&c, id))
			s.Record.Approved = append(s.Record.Approved, Approval{Change: c, Reseat: item.Reseat})
		} else if item.Reseat {
			s.Record.Approved[i].Reseat = true
		}
	}
	s.look(s.l)
	return nil
}

// Reject withholds the owner's approval. A signature that has left still counts.
func (s *Session) Reject(item Item) {
	s.withdraw(item)
	s.Record.Approved = filter(s.Record.Approved, func(a Approval) bool { return ID(&a.Change) != item.id })
	s.Record.Rejected = append(s.Record.Rejected, Rejection{ID: item.id, At: s.head.Header.Position})
	s.listApprovals()
	s.look(s.l)
}

func (s *Session) withdraw(item Item) {
	s.Record.Pardons = without(s.Record.Pardons, []wire.Hash{item.id})
	s.Record.Rejected = filter(s.Record.Rejected, func(no Rejection) bool { return no.ID != item.id })
}
