package signer

import (
	"cmp"
	"errors"
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/lists"
	"qmesh/internal/roster"
	"qmesh/internal/signer/safety"
	"qmesh/internal/wire"
)

// Options tune one round of signing. The zero value suits an admin at a keyboard.
type Options struct {
	// Again opens a new term for no reason. It is how tests play a restless admin.
	Again bool
	// FollowOnly signs other admins' entries and proposes none.
	FollowOnly bool
	// Unattended passes over a change that a quorum has skipped, which otherwise takes the owner's word.
	Unattended bool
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
	p := s.countsOn(o)
	if n := s.outbid(p); n != nil {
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
	return s.stepQueue(p, o, r)
}

// stepQueue signs what it can of the best line, and then queues what that lacks behind it.
// It opens a term only if nothing can be queued, or the line cannot be counted on.
func (s *Session) stepQueue(p hopes, o Options, r *Result) (more bool, err error) {
	line := s.bestLine(p)
	if o.Again {
		line = nil
	}
	missing, needed := s.missing(line)
	unsound := s.redoes(line) || !needed && (s.estranged(line) || s.leaderless(p))
	if (len(missing) > 0 || unsound) && s.leavesToAnother(line, o) {
		missing = lists.Filter(missing, s.queueable)
		needed, unsound = len(missing) > 0, false
	}
	var end *chain.Node
	if needed && !unsound {
		end, missing = s.queueEnd(line, missing)
	}
	opens := (needed || unsound) && end == nil && !o.FollowOnly
	if n := s.onTheWay(p, line, opens); n != nil {
		err = s.vote(n.Entry)
		return err == nil, err
	}
	r.Proposed = r.Proposed || needed || unsound
	if opens {
		if err = s.proposeOnBase(o.Again); err == nil || errors.As(err, new(safety.KeyError)) {
			// With a quorum of one the entry is saved already, and more may follow it.
			return err == nil && s.Tip.Header.Slot == s.Record.Top(), err
		}
	}
	// A long queue is signed in one go, and looked at afterwards.
	unsigned := lists.Filter(line, func(n *chain.Node) bool { return p.backed[n] && !s.Record.Voted(n.Hash) && !s.spares(n) })
	for _, n := range unsigned {
		if err := s.vote(n.Entry); err != nil {
			return false, err
		}
	}
	if len(unsigned) > 0 {
		return true, nil
	}
	if end != nil && !o.FollowOnly {
		err = s.enqueue(end, missing)
	}
	return false, err
}

// onTheWay returns a candidate to sign before this admin opens a term or signs a line, or nil.
// A vote is not withdrawn by a later one, so that costs nothing, and may spare the others a round.
func (s *Session) onTheWay(p hopes, line []*chain.Node, opens bool) *chain.Node {
	for _, n := range p.nodes {
		if !p.backed[n] || s.Record.Voted(n.Hash) {
			continue
		}
		left := opens || len(line) > 0 && slices.Contains(line[0].Header.Lists, n.Hash)
		instead := len(line) > 0 && !p.backed[line[0]] // the admin cannot sign the opener that has n's changes
		completes := len(s.Line(n)) == 1 && s.saves(n)
		if left && (instead || completes || s.passesOver(n)) {
			return n
		}
	}
	return nil
}

// spares reports whether a candidate has its quorum, so that only an admin whose owner has just asked for it signs it.
func (s *Session) spares(n *chain.Node) bool {
	return len(n.Backers()) >= n.Needs() && len(n.Header.Drops)+len(n.Header.Convicts) == 0 && !slices.ContainsFunc(s.publicIDs(n), s.asks)
}

// wanted returns what this admin would add after an entry: saved changes, then
// approved ones, then removals that an order backs. Ordered keys that no held
// change removes come back by themselves.
func (s *Session) wanted(after *chain.Node) (changes []*named, ordered []wire.Key) {
	taken, gone := map[wire.Hash]bool{}, map[wire.Key]bool{}
	stays := func(key wire.Key) bool { return !gone[key] && !safety.Removed(after.Roster, key) }
	want := func(c *named, saved bool) {
		if taken[c.id] || (c.removal && !slices.ContainsFunc(c.Remove, stays)) {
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
	wantWithTarget := func(c *named) {
		if h := s.target(c.Change); h != nil {
			want(h.named, false)
		} else if c.Cancels != (wire.Hash{}) && !s.Decided(c.id) {
			return // alone it would do nothing, and could not be used again
		}
		want(c, false)
	}
	for _, h := range s.order {
		if s.IsSaved(h.id) {
			want(h.named, true)
		}
	}
	for _, c := range s.approvals {
		wantWithTarget(c)
	}
	for _, h := range s.order {
		if s.Decided(h.id) || h.removal && s.rules.Allowed(h.Change, h.id) {
			wantWithTarget(h.named)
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
	changes, ordered := s.due(end)
	if len(line) > 0 {
		changes = lists.Filter(changes, s.pressing)
	}
	pardon := s.Frozen && (end == s.Head || !s.Thaws(&end.Header)) && slices.ContainsFunc(s.Ledger.Convicted(), func(key wire.Key) bool {
		return slices.Contains(s.Record.Pardons, s.PardonID(key))
	})
	return changes, len(changes)+len(ordered) > 0 || pardon
}

// queueEnd returns the entry of a line behind which some changes can go, or nil.
func (s *Session) queueEnd(line []*chain.Node, changes []*named) (*chain.Node, []*named) {
	// Nothing can follow a change of admins until it is accepted (A5), so this goes beside it.
	if last := len(line) - 1; last > 0 && s.changesAdmins(line[last]) {
		line = line[:last]
		changes, _ = s.missing(line)
	}
	if len(line) == 0 || s.Frozen {
		return nil, nil
	}
	end := line[len(line)-1]
	// The admin's own vote on a hopeless entry may take up the next slot.
	for _, n := range s.Nodes {
		if n.Header.Parent == end.Hash && !n.Header.Opener() && n.Voted(s.rules.Self) && s.Line(n) != nil {
			end = n
		}
	}
	slot, a := nextSlot(end), end.Roster.Authority()
	open := !s.changesAdmins(end) && safety.Above(slot, s.Record.Top()) && len(s.free(a, slot)) >= a.K
	if !open || !lists.Every(changes, s.queueable) || lacksADevice(end, changes) {
		return nil, nil
	}
	return end, changes
}

// lacksADevice reports whether some changes name a device that is no member after an entry.
// Its addition has then lost its place, and must go ahead of them.
func lacksADevice(after *chain.Node, changes []*named) bool {
	_, problems := after.Roster.Apply(plain(lists.Filter(changes, func(c *named) bool { return !c.removal }))...)
	return slices.ContainsFunc(problems, func(err error) bool { return wire.Reason(err) == roster.ErrNotMember })
}

// queueable reports whether a change may follow an unsaved entry. An older approval may be in entries that this
// device has not seen, so it goes on a saved parent, or A4's order could be wrong. A removal can be made anew.
func (s *Session) queueable(c *named) bool {
	return s.held[c.id] == nil && slices.Contains(s.fresh, c.id) || c.removal
}

func (s *Session) wantsReseat() bool {
	changes, _ := s.wanted(s.Tip)
	return slices.ContainsFunc(changes, func(c *named) bool { return s.rules.Reseats(c.id) }) || s.LeftOver()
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
