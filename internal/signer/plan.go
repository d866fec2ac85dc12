package signer

import (
	"cmp"
	"errors"
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// Options tune one round of signing. The zero value suits an admin at a keyboard.
type Options struct {
	// Again opens a new term although the present candidate could still be
	// saved, for when the admins that it needs will never sign.
	Again bool
	// FollowOnly signs other admins' entries and proposes none.
	FollowOnly bool
	// Shun names admins whose openers are left until someone else signs them.
	Shun []wire.Key
}

// A Result is what one round of signing did.
type Result struct {
	// Bundle must not leave until the record is durable. It may be empty.
	Bundle chain.Bundle
	// Held says why something approved is in no entry that this admin could
	// sign. The approval stands, and a later round may get further.
	Held error
	// Followed names the admins whose openers this admin was the first to join.
	Followed []wire.Key
	// Proposed reports that the admin drafted an entry, or under FollowOnly would have.
	Proposed bool
}

// errKey marks a failure of the key, as against a refusal by the rules.
type errKey struct{ error }

func (e errKey) Unwrap() error { return e.error }

// Sign signs whatever moves the approved changes on: removal orders first, then
// votes. After an error, discard both the session and its record.
func (s *Session) Sign(o Options) (Result, error) {
	var r Result
	if err := s.IsAdmin(); err != nil {
		return r, err
	}
	err := s.signOrders()
	for more := true; more && !errors.As(err, new(errKey)); o.Again = false {
		r.Held = cmp.Or(r.Held, err)
		more, err = s.step(o, &r)
	}
	if errors.As(err, new(errKey)) {
		return Result{}, err
	}
	r.Held = cmp.Or(r.Held, err)
	r.Bundle, s.out = s.out, chain.Bundle{Log: s.out.Log}
	return r, nil
}

func (s *Session) signOrders() error {
	for _, a := range s.Record.Approved {
		_, ok := s.approved[a.Change.ID()]
		if !ok || len(without(a.Change.Remove, slices.Concat(s.signedRemovals(), s.l.Unlogged()))) == 0 {
			continue
		}
		if s.retiring() {
			return errRetiring
		}
		order, err := chain.SignOrder(s.l.Scope(), s.Key, a.Change.Remove)
		if err != nil {
			return errKey{err}
		}
		if err := s.send(s.l, chain.Bundle{Orders: []chain.Order{order}}); err != nil {
			return err
		}
		s.Record.Orders = append(s.Record.Orders, order)
		s.look(s.l)
	}
	return nil
}

// step casts the next votes, and reports whether to look again afterwards.
func (s *Session) step(o Options, r *Result) (more bool, err error) {
	line, shunned := s.bestLine(o.Shun)
	todo := filter(line, func(n *chain.Node) bool { return !s.Record.voted(n.Hash) })
	if len(todo) > 0 && todo[0] == line[0] && s.saves(todo[0]) {
		err = s.follow(todo[:1], r)
		return err == nil, err
	}
	if o.Again {
		line, todo = nil, nil
	}
	missing, needed := s.missing(line)
	r.Proposed = r.Proposed || needed
	switch {
	case !needed || o.FollowOnly || shunned:
		return false, s.follow(todo, r)
	case s.behind():
		return false, errBehind
	case s.queues(line, missing):
		if err := s.follow(todo, r); err != nil {
			return false, err
		}
		err = s.propose(s.l.Node(line[len(line)-1].Hash), chain.Proposal{Changes: missing})
	default:
		if err = s.proposeOnBase(o.Again); err != nil && !errors.As(err, new(errKey)) {
			err = cmp.Or(s.follow(todo, r), err)
		}
	}
	// With a quorum of one the entry is saved already, and more may follow it.
	return err == nil && s.tip.Header.Slot == s.Record.top(), err
}

// wanted returns what this admin would add after an entry: saved changes, then
// approved ones, then removals that an order backs. Ordered keys that no held
// change removes come back by themselves.
func (s *Session) wanted(after *chain.Node) (changes []roster.Change, ordered []wire.Key) {
	taken, gone := map[wire.Hash]bool{}, map[wire.Key]bool{}
	stays := func(key wire.Key) bool { return !gone[key] && !removed(after.Roster, key) }
	want := func(c *roster.Change, id wire.Hash, saved bool) {
		fate := s.l.Fate(id, c.Base, after.Hash)
		switch {
		case taken[id], fate == chain.Landed:
		case !saved && c.OnlyRemoves() && !slices.ContainsFunc(c.Remove, stays):
		case fate == chain.Absent || !saved:
			taken[id], changes = true, append(changes, *c)
			for _, key := range c.Remove {
				gone[key] = true
			}
		}
	}
	for _, h := range s.order {
		if h.saved {
			want(h.Change, h.id, true)
		}
	}
	for i := range s.Record.Approved {
		c := &s.Record.Approved[i].Change
		if _, ok := s.approved[c.ID()]; ok {
			want(c, c.ID(), false)
		}
	}
	for _, h := range s.order {
		if h.OnlyRemoves() && s.allowed(h.Change, h.id) {
			want(h.Change, h.id, false)
		}
	}
	return changes, filter(s.l.Unlogged(), stays)
}

// missing returns the wanted changes that a line lacks, and whether an entry is needed.
func (s *Session) missing(line []*chain.Node) (changes []roster.Change, needed bool) {
	end := s.base(s.wantsReseat())
	if len(line) > 0 {
		end = line[len(line)-1]
	}
	changes, ordered := s.wanted(end)
	if len(line) > 0 {
		// What the line's opener passed over is proposed again once that is saved.
		changes = filter(changes, func(c roster.Change) bool {
			h := s.held[c.ID()]
			return h == nil || !slices.ContainsFunc(h.holders, func(n *chain.Node) bool {
				return slices.Contains(line[0].Header.Lists, n.Hash)
			})
		})
	}
	pardon := s.frozen && !s.thaws(&end.Header) && slices.ContainsFunc(s.l.Convicted(), func(key wire.Key) bool {
		return slices.Contains(s.Record.Pardons, s.pardonID(key))
	})
	return changes, len(changes)+len(ordered) > 0 || pardon
}

func (s *Session) wantsReseat() bool {
	changes, _ := s.wanted(s.tip)
	return slices.ContainsFunc(changes, func(c roster.Change) bool { return s.reseats(c.ID()) })
}

// bestLine returns the candidates to back. Admins converge because each takes
// the highest term that it can sign, and there the line with the most changes,
// then the most votes. It also reports whether it passed a line over for shun.
func (s *Session) bestLine(shun []wire.Key) (best []*chain.Node, shunned bool) {
	signable := map[wire.Hash]bool{}
	for _, n := range s.nodes {
		line := s.line(n)
		if line == nil || (len(line) > 1 && !signable[n.Header.Parent]) || !s.viable(n) || !s.backs(n) {
			continue
		}
		if n.Header.Opener() && !s.Record.voted(n.Hash) && len(without(voters(n), shun)) == 0 {
			shunned = true
			continue
		}
		signable[n.Hash] = true
		if best == nil || compareLines(line, best) > 0 {
			best = line
		}
	}
	return best, shunned
}

func compareLines(a, b []*chain.Node) int {
	size := func(line []*chain.Node) (changes int) {
		for _, n := range line {
			changes += len(n.IDs)
		}
		return changes
	}
	x, y := a[len(a)-1], b[len(b)-1]
	return cmp.Or(cmp.Compare(x.Header.Slot.Term, y.Header.Slot.Term), cmp.Compare(size(a), size(b)),
		cmp.Compare(len(x.Votes), len(y.Votes)), x.Hash.Compare(y.Hash))
}

// backs reports whether the admin wants a candidate saved, and has voted for it or may.
func (s *Session) backs(n *chain.Node) bool {
	if s.Record.voted(n.Hash) {
		return every(n.Changes, func(c roster.Change) bool {
			return len(s.Record.Rejected) == 0 || !s.Record.rejected(ID(&c)) ||
				s.allowed(&c, c.ID()) || s.undone(&c, n.Changes, s.l.Node(n.Header.Parent).Roster)
		})
	}
	c, err := s.open(n.Entry)
	if err != nil || len(n.IDs)+len(n.Header.Convicts) == 0 || s.check(c) != nil {
		return false
	}
	// Where every vote that counts must also be a denial, an admin who wants the
	// dropped change adds nothing here, and does better to carry it.
	denied, err := s.denied(c)
	return err == nil && (denials(n.Judges()) < n.Needs() || every(without(n.Header.Drops, denied), func(id wire.Hash) bool {
		_, wanted := s.approved[id]
		return !wanted || n.Shortfall(id) == 0
	}))
}

// saves reports whether one more vote may be the last that a candidate needs.
func (s *Session) saves(n *chain.Node) bool {
	return len(n.Votes)+1 >= n.Needs() && every(n.Header.Drops, func(id wire.Hash) bool {
		return n.Shortfall(id) <= len(s.mayDeny([]wire.Key{s.self}, id))
	})
}

// queues reports whether changes can go into a child of a line. Only new ones
// can: the loser of a race goes on a saved parent, or A4's order could be wrong.
func (s *Session) queues(line []*chain.Node, changes []roster.Change) bool {
	if len(line) == 0 {
		return false
	}
	end := line[len(line)-1]
	slot, a := nextSlot(end), end.Roster.Authority()
	return !s.frozen && !s.changesAdmins(end) && above(slot, s.Record.top()) && len(s.free(a, slot)) >= a.K &&
		every(changes, func(c roster.Change) bool { return s.held[c.ID()] == nil && !s.reseats(c.ID()) })
}

func nextSlot(n *chain.Node) chain.Slot {
	return chain.Slot{Term: n.Header.Slot.Term, Step: n.Header.Slot.Step + 1}
}

func (s *Session) follow(nodes []*chain.Node, r *Result) error {
	for _, n := range nodes {
		if n.Header.Opener() && len(n.Votes) == 1 {
			r.Followed = append(r.Followed, n.Votes[0].Admin)
		}
		if err := s.vote(n.Entry); err != nil {
			return err
		}
	}
	return nil
}

// vote is the only place where an entry is signed.
func (s *Session) vote(e chain.Entry) error {
	c, err := s.open(e)
	if err != nil {
		return err
	}
	denied, err := s.denied(c)
	if err = cmp.Or(err, s.inOrder(c), s.check(c)); err != nil {
		return err
	}
	v, err := chain.SignVote(s.l.Scope(), s.Key, e.Header, denied)
	if err != nil {
		return errKey{err}
	}
	if err := s.send(s.l, chain.Bundle{Records: []chain.Record{{Entry: e, Votes: []chain.Vote{v}}}}); err != nil {
		return err
	}
	s.Record.Votes = append(s.Record.Votes, Ballot{Entry: e, Vote: v})
	s.look(s.l)
	return nil
}
