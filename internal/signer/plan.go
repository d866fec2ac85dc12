package signer

import (
	"cmp"
	"errors"
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/lists"
	"qmesh/internal/signer/safety"
	"qmesh/internal/wire"
)

// Options tune one round of signing. The zero value suits an admin at a keyboard.
type Options struct {
	// Again opens a new term for no reason. It is how tests play a restless admin.
	Again bool
	// FollowOnly signs other admins' entries and proposes none.
	FollowOnly bool
}

// A Result is what one round of signing did.
type Result struct {
	// Bundle must not leave until the record is durable. It may be empty.
	Bundle chain.Bundle
	// Held says why something approved is in no entry that this admin could
	// sign. The approval stands, and a later round may get further.
	Held error
	// Proposed reports that the admin drafted an entry, or under FollowOnly would have.
	Proposed bool
}

// Sign signs whatever moves the approved changes on: removal orders first, then
// votes. After an error, discard both the session and its record.
func (s *Session) Sign(o Options) (Result, error) {
	var r Result
	if err := s.IsAdmin(); err != nil {
		return r, err
	}
	err := s.signOrders()
	for more := true; more && !errors.As(err, new(safety.KeyError)); o.Again = false {
		r.Held = cmp.Or(r.Held, err)
		more, err = s.step(o, &r)
	}
	if errors.As(err, new(safety.KeyError)) {
		return Result{}, err
	}
	r.Held = cmp.Or(r.Held, err)
	r.Bundle = s.rules.Flush()
	return r, nil
}

// step casts the next votes, and reports whether to look again afterwards.
func (s *Session) step(o Options, r *Result) (more bool, err error) {
	if s.wantsReseat() {
		if more, err = s.stepReseat(o, r); !more && err == nil {
			err = s.othersWait()
		}
		return more && err == nil, err
	}
	if n := s.outbid(); n != nil {
		err = s.vote(n.Entry)
		return err == nil, err
	}
	if handled, err := s.stepRecall(o, r); handled {
		return err == nil, err
	}
	if s.rules.Behind() {
		if _, needed := s.missing(nil); needed {
			return false, safety.ErrOlderView
		}
		return false, nil
	}
	signable := s.signable()
	line := s.bestLine(signable)
	if o.Again {
		line = nil
	}
	missing, needed := s.missing(line)
	queued := needed && s.queues(line, missing)
	redo := s.redoes(line, missing)
	if queued = queued && !redo; !needed && (redo || s.estranged(line)) {
		needed = true
	}
	opens := needed && !queued && !o.FollowOnly
	// With no rival and nothing to add, a long queue is signed in one go and looked at afterwards.
	whole := !needed && len(signable) == len(line)

	// A vote is not withdrawn by a later one. So before leaving an entry that
	// passes over a change, back it too: its proposer may have rejected that.
	for _, n := range signable {
		left := opens || (len(line) > 0 && slices.Contains(line[0].Header.Lists, n.Hash))
		last := len(line) > 0 && n == line[0] && s.saves(n)
		if last && whole && !s.Record.Voted(n.Hash) {
			err = s.voteAll(line)
			return err == nil, err
		}
		next := len(s.Line(n)) == 1 || s.Record.Voted(n.Header.Parent) // or A2 would refuse it, every time
		if !s.Record.Voted(n.Hash) && (last || (left && next && s.passesOver(n))) {
			err = s.vote(n.Entry)
			return err == nil, err
		}
	}
	r.Proposed = r.Proposed || needed
	if opens {
		if err = s.proposeOnBase(o.Again); err == nil || errors.As(err, new(safety.KeyError)) {
			// With a quorum of one the entry is saved already, and more may follow it.
			return err == nil && s.Tip.Header.Slot == s.Record.Top(), err
		}
	}
	if err := s.voteAll(line); err != nil {
		return false, err
	}
	if queued && !o.FollowOnly {
		err = s.propose(line[len(line)-1], chain.Proposal{Changes: plain(missing)})
	}
	return false, err
}

// voteAll votes for those of a line's entries that lack this admin's vote.
func (s *Session) voteAll(line []*chain.Node) error {
	for _, n := range line {
		if !s.Record.Voted(n.Hash) {
			if err := s.vote(n.Entry); err != nil {
				return err
			}
		}
	}
	return nil
}

// wanted returns what this admin would add after an entry: saved changes, then
// approved ones, then removals that an order backs. Ordered keys that no held
// change removes come back by themselves.
func (s *Session) wanted(after *chain.Node) (changes []*named, ordered []wire.Key) {
	taken, gone := map[wire.Hash]bool{}, map[wire.Key]bool{}
	stays := func(key wire.Key) bool { return !gone[key] && !safety.Removed(after.Roster, key) }
	want := func(c *named, saved bool) {
		if taken[c.id] || (!saved && c.removal && !slices.ContainsFunc(c.Remove, stays)) {
			return
		}
		switch fate := s.Ledger.Fate(c.id, c.Base, after.Hash); {
		case fate == chain.Landed:
		case !saved && s.rules.Retiring() && s.rules.Unsigned(c.Remove): // the next admins will log it
		case fate == chain.Absent || !saved:
			taken[c.id], changes = true, append(changes, c)
			for _, key := range c.Remove {
				gone[key] = true
			}
		}
	}
	for _, h := range s.order {
		if s.IsSaved(h.id) {
			want(h.named, true)
		}
	}
	for _, c := range s.approvals {
		if h := s.target(c.Change); h != nil {
			want(h.named, false)
		}
		want(c, false)
	}
	for _, h := range s.order {
		if h.removal && s.rules.Allowed(h.Change, h.id) {
			want(h.named, false)
		}
	}
	return changes, lists.Filter(s.Unlogged, stays)
}

// missing returns the wanted changes that a line lacks, and whether an entry is needed.
func (s *Session) missing(line []*chain.Node) (changes []*named, needed bool) {
	end := s.Base()
	if len(line) > 0 {
		end = line[len(line)-1]
	}
	changes, ordered := s.wanted(end)
	pardon := s.Frozen && (end == s.Head || !s.Thaws(&end.Header)) && slices.ContainsFunc(s.Ledger.Convicted(), func(key wire.Key) bool {
		return slices.Contains(s.Record.Pardons, s.PardonID(key))
	})
	parked := s.parked()
	urgent := slices.ContainsFunc(changes, func(c *named) bool {
		return !c.removal || !lists.Every(c.Remove, func(key wire.Key) bool { return parked[key] })
	})
	return changes, urgent || pardon || !lists.Every(ordered, func(key wire.Key) bool { return parked[key] })
}

// parked returns the keys whose removal stands in a queue that this admin will
// be able to sign once its owner has approved the removals ahead. Their orders
// do not wait, so a new term for each would only slow a burst of them down.
func (s *Session) parked() map[wire.Key]bool {
	keys, open := map[wire.Key]bool{}, map[wire.Hash]bool{}
	waits := map[wire.Hash]bool{}
	for _, n := range s.Nodes {
		line := s.Line(n)
		if line == nil || (len(line) > 1 && !open[n.Header.Parent]) || !s.viable(n) ||
			(!s.Record.Voted(n.Hash) && !slices.Contains(s.maySign(n), s.rules.Self)) {
			continue
		}
		open[n.Hash], waits[n.Hash] = true, waits[n.Header.Parent]
		for _, id := range n.IDs {
			if c := s.held[id]; !s.rules.Allowed(c.Change, id) {
				open[n.Hash], waits[n.Hash] = open[n.Hash] && c.removal && !s.Record.Rejects(c.public), true
			}
		}
		for _, key := range n.Removes {
			keys[key] = keys[key] || (open[n.Hash] && waits[n.Hash])
		}
	}
	return keys
}

func (s *Session) wantsReseat() bool {
	changes, _ := s.wanted(s.Tip)
	return slices.ContainsFunc(changes, func(c *named) bool { return s.rules.Reseats(c.id) }) || s.LeftOver()
}

// queues reports whether changes can go into a child of a line. Only new ones
// can: the loser of a race goes on a saved parent, or A4's order could be wrong.
func (s *Session) queues(line []*chain.Node, changes []*named) bool {
	if len(line) == 0 {
		return false
	}
	end := line[len(line)-1]
	slot, a := nextSlot(end), end.Roster.Authority()
	fresh := lists.Every(changes, func(c *named) bool {
		// An older approval may be in entries that this device has not seen.
		return s.held[c.id] == nil && (slices.Contains(s.fresh, c.id) || c.OnlyRemoves())
	})
	return fresh && !s.Frozen && !s.changesAdmins(end) && safety.Above(slot, s.Record.Top()) && len(s.free(a, slot)) >= a.K
}

func nextSlot(n *chain.Node) chain.Slot {
	return chain.Slot{Term: n.Header.Slot.Term, Step: n.Header.Slot.Step + 1}
}

// vote asks for a vote on an entry, and takes in the outcome.
func (s *Session) vote(e chain.Entry) error {
	if err := s.rules.Vote(e); err != nil {
		return err
	}
	if s.View != s.rules.View {
		s.look()
		return nil
	}
	s.count(s.Ledger.Node(e.Header.Hash()))
	s.surveyed = nil
	return nil
}
