package signer

import (
	"fmt"
	"io"
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/roster"
	"qmesh/internal/secret"
	"qmesh/internal/wire"
)

// ErrNoEffect refuses a proposal that would leave everything as it is.
const ErrNoEffect wire.Refusal = "no-effect"

// An Admin is a key and its record. Sessions change the record in place.
type Admin struct {
	Key    wire.Signer
	Record *Record
	// Rand supplies nonces and group secrets.
	Rand io.Reader
	// Wrap is nil for secret.Wrap, whose output the simulator could not replay.
	Wrap func(wire.Scope, secret.Secret, []wire.Key) (secret.Envelope, error)
}

// A Session is one sitting of one admin, on its own copy of a ledger.
type Session struct {
	Admin
	*board
	self wire.Key
	// Adopted counts the admin's votes that the ledger held and the record lacked.
	Adopted int

	out      chain.Bundle
	vouched  map[wire.Hash]bool     // the changes that the owner approved in this sitting
	approved map[wire.Hash]Approval // those of Record.Approved that may be signed now
	doomed   map[wire.Key]bool      // the keys whose removal is approved or ordered
}

// Begin brings the record up to date with a ledger, which it does not change.
func (a Admin) Begin(l *chain.Ledger) *Session {
	l = l.Clone()
	s := &Session{Admin: a, self: a.Key.Public(), out: chain.Bundle{Log: l.Scope().Log}, vouched: map[wire.Hash]bool{}}
	a.Record.forget(l)
	s.Adopted = a.Record.adopt(l, s.self)
	// The tool may have died between storing a signature and handing it over.
	// What the ledger refuses here it has already, or cannot place.
	for _, b := range a.Record.Votes {
		if n := l.Node(b.Vote.Entry); n == nil || !n.Voted(s.self) {
			_ = s.send(l, chain.Bundle{Records: []chain.Record{{Entry: b.Entry, Votes: []chain.Vote{b.Vote}}}})
		}
	}
	for _, o := range a.Record.Orders {
		_ = s.send(l, chain.Bundle{Orders: []chain.Order{o}})
	}
	s.look(l)
	return s
}

// send adds the admin's signatures to the session's ledger and, if that takes
// them, to the result.
func (s *Session) send(l *chain.Ledger, b chain.Bundle) error {
	b.Log = s.out.Log
	if _, err := l.Add(b); err != nil {
		return err
	}
	s.out.Records, s.out.Orders = append(s.out.Records, b.Records...), append(s.out.Orders, b.Orders...)
	return nil
}

// look reads the ledger and the record again, after either has changed.
func (s *Session) look(l *chain.Ledger) {
	s.board, s.approved, s.doomed = read(l), map[wire.Hash]Approval{}, setOf(l.Unlogged())
	for _, a := range s.Record.Approved {
		// A change older than the history in hand may have landed unseen, and must not land twice.
		id := a.Change.ID()
		if s.vouched[id] || a.Change.OnlyRemoves() || l.Fate(id, a.Change.Base, s.head.Hash) == chain.Absent {
			s.approved[id] = a
			for _, key := range a.Change.Remove {
				s.doomed[key] = true
			}
		}
	}
}

// Roster returns the membership as it will be once every saved change, and
// every change that this admin approved, is accepted.
func (s *Session) Roster() *roster.Roster {
	r := s.tip.Roster
	if changes, _ := s.wanted(s.tip); len(changes) > 0 {
		r, _ = r.Apply(changes...)
	}
	return r
}

// A Proposal is a new change, with what the owner says about its circumstances.
type Proposal struct {
	// Change needs no Nonce or Base. An empty Secret asks for a rotation.
	Change roster.Change
	// Reseat has the new vouchers seal the change, because the old ones are gone.
	Reseat bool
	// Stolen removes vouchers even if too few are left to seal or grant leases.
	Stolen bool
}

// Prepare returns the item to approve so as to make a change: one that already
// waits if it does the same, or else a new one. It refuses a change that would
// not do what it says.
func (s *Session) Prepare(p Proposal) (Item, error) {
	c, want := p.Change, intent(p.Change)
	for _, item := range s.Survey().Waiting {
		for _, other := range item.changes {
			same := intent(other) == want || (c.OnlyRemoves() && item.id == ID(&c))
			if same && item.Reseat == p.Reseat && !s.overtaken(&other) {
				return item, nil
			}
		}
	}
	before := s.Roster()
	if c.OnlyRemoves() {
		before = s.head.Roster // approving it twice is no mistake
	}
	if err := s.vet(p, before); err != nil {
		return Item{}, err
	}
	if _, err := io.ReadFull(s.Rand, c.Nonce[:]); err != nil {
		return Item{}, err
	}
	c.Base = s.head.Header.Position
	if err := s.addSecret(&c); err != nil {
		return Item{}, err
	}
	return newItem(before, p.Reseat, c), nil
}

// overtaken reports whether the owner approved c and then something that may
// reverse it, so that asking for c again means a new change.
func (s *Session) overtaken(c *roster.Change) bool {
	id := c.ID()
	i := slices.IndexFunc(s.Record.Approved, func(a Approval) bool { return a.Change.ID() == id })
	return i >= 0 && i < len(s.Record.Approved)-1 && len(c.Add)+len(c.Remove) == 0
}

func (s *Session) vet(p Proposal, before *roster.Roster) error {
	c := &p.Change
	after, problems := before.Apply(*c)
	if p.Stolen {
		problems = filter(problems, func(err error) bool { return wire.Reason(err) != roster.ErrLockout })
	}
	was, now := before.Authority(), after.Authority()
	left := filter(without(was.Vouchers, c.Remove), func(key wire.Key) bool { return !s.l.Barred(key) })
	switch {
	case len(problems) > 0:
		return problems[0]
	case after.Root() == before.Root():
		return fmt.Errorf("%w: that is already so", ErrNoEffect)
	case !c.OnlyRemoves() && s.backlog()+len(wire.Encode(c)) > maxBacklog:
		return fmt.Errorf("%w: at most %d KiB of changes may wait at once, which is about 15,000 devices", wire.ErrOversized, maxBacklog>>10)
	case len(c.DropAdmins) > 0 && now.WantK > len(now.Admins):
		return fmt.Errorf("%w: this leaves %d admins, and the quorum is %d", roster.ErrLockout, len(now.Admins), now.WantK)
	case len(among(c.Remove, was.Vouchers)) > 0 && len(left) < was.Q() && !p.Stolen && !p.Reseat:
		return fmt.Errorf("%w: this leaves %d vouchers, and sealing it takes %d", roster.ErrLockout, len(left), was.Q())
	}
	return nil
}

// maxBacklog leaves one opener room to carry all that waits, also after a race.
const maxBacklog = chain.MaxBody / 2

func (s *Session) backlog() (bytes int) {
	for _, h := range s.order {
		if above(h.holders[len(h.holders)-1].Header.Slot, s.tip.Header.Slot) {
			bytes += len(wire.Encode(h.Change))
		}
	}
	return bytes
}

// addSecret gives a removal or a rotation a fresh group secret.
func (s *Session) addSecret(c *roster.Change) error {
	if len(c.Remove) == 0 && c.Secret == nil {
		return nil
	}
	var fresh secret.Secret
	if _, err := io.ReadFull(s.Rand, fresh[:]); err != nil {
		return err
	}
	wrap := s.Wrap
	if wrap == nil {
		wrap = secret.Wrap
	}
	vouchers := slices.Concat(s.tip.Roster.Authority().Vouchers, c.AddVouchers)
	vouchers = filter(without(vouchers, slices.Concat(c.Remove, c.DropVouchers)), func(key wire.Key) bool {
		return !s.doomed[key] && !s.l.Barred(key)
	})
	envelope, err := wrap(s.l.Scope(), fresh, vouchers)
	c.Secret = &envelope
	return err
}

// PrepareUndo returns the item that carries an unwanted change and cancels it.
func (s *Session) PrepareUndo(item Item) (Item, error) {
	if len(item.changes) == 0 || len(item.changes[0].Remove) > 0 || item.Reseat {
		return Item{}, fmt.Errorf("%w: a removal, a pardon or a reseat cannot be undone", roster.ErrInvalid)
	}
	u := Undo(s.base(false).Roster, &item.changes[0])
	if err := s.addSecret(&u); err != nil {
		return Item{}, err
	}
	undo := newItem(s.head.Roster, false, u)
	undo.undo(s.head.Roster, &item.changes[0])
	return undo, nil
}

// PreparePardon returns the item that pardons a convicted admin.
func (s *Session) PreparePardon(admin wire.Key) (Item, error) {
	if !slices.Contains(s.l.Convicted(), admin) {
		return Item{}, fmt.Errorf("%w: there is no proof against %s", ErrNoEffect, AdminName(s.head.Roster.Authority(), admin))
	}
	return s.pardonItem(admin), nil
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
		s.vouched[id] = true
		if !slices.ContainsFunc(s.Record.Approved, func(a Approval) bool { return a.Change.ID() == id }) {
			s.Record.Approved = append(s.Record.Approved, Approval{Change: c, Reseat: item.Reseat})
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
	s.look(s.l)
}

func (s *Session) withdraw(item Item) {
	s.Record.Pardons = without(s.Record.Pardons, []wire.Hash{item.id})
	s.Record.Rejected = filter(s.Record.Rejected, func(no Rejection) bool { return no.ID != item.id })
}
