package signer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer/safety"
)

// Delegation returns the one that the session's key holds, unless that is an admin's.
func (s *Session) Delegation() (*roster.Delegation, bool) {
	g, ok := s.Head.Roster.Delegation(s.rules.Self)
	return g, ok && s.IsAdmin() != nil
}

// AwaitedGrant returns the id of a change that would give the session's key a delegation, and that is not accepted yet.
func (s *Session) AwaitedGrant() (id wire.Hash, ok bool) {
	for _, h := range s.order {
		if h.Delegate != nil && h.Delegate.Key == s.rules.Self && s.absent(h, s.Head) && !s.Disowned(h.id) {
			return h.id, true
		}
	}
	return id, false
}

// endsARenewal refuses the second of two concurrent grants to one delegate, since the log would keep neither.
func (b *board) endsARenewal(item Item, beside func() []Item) error {
	c := item.Change()
	if c.Delegate == nil {
		return nil
	}
	before, ahead := b.Tip.Roster, true
	for _, other := range beside() {
		ahead = ahead && other.id != item.id
		if g := other.Change().Delegate; g != nil && g.Key == c.Delegate.Key && (ahead || other.Settled()) {
			before, _ = before.Apply(other.Change())
		}
	}
	after, _ := before.Apply(c)
	_, had := before.Delegation(c.Delegate.Key)
	if _, has := after.Delegation(c.Delegate.Key); had && !has {
		return fmt.Errorf("%w: another change delegates to %s too, and the two together would end the delegation; reject one, or propose this afresh once that is accepted",
			roster.ErrOverruled, c.Delegate.Name)
	}
	return nil
}

// notAnAdmin says what the session's key is instead.
func (s *Session) notAnAdmin() error {
	self := s.rules.Self
	if g, ok := s.Head.Roster.Delegation(self); ok {
		return fmt.Errorf("%w: %s is a delegate, and only an admin can do that", roster.ErrUndelegated, g.Name)
	}
	if id, ok := s.AwaitedGrant(); ok {
		return fmt.Errorf("%w: change %s delegates to key %s, and this device has not accepted it yet", roster.ErrUndelegated, id.Short(), self.Short())
	}
	return fmt.Errorf("%w: key %s is not an admin of this log, and holds no delegation in it", chain.ErrNotAdmin, self.Short())
}

// DraftRequest makes a prepared change a delegate's, which is yet to be signed. It refuses what the agents would.
// Taken holds the uses of requests that the log and the delegate's record may not know of.
func (s *Session) DraftRequest(c roster.Change, taken []roster.Uses) (*roster.Change, error) {
	g, ok := s.Delegation()
	if !ok {
		return nil, cmp.Or(s.IsAdmin(), error(roster.ErrUndelegated))
	}
	first := s.nextUse(g, taken)
	c.Nonce, c.Follows, c.Revives, c.FirstLogged = [8]byte{}, nil, nil, 0
	c.Base, c.Made = s.Head.Header.Position, s.now.UnixMilli()
	c.Warrant = &roster.Warrant{Key: g.Key, Name: g.Name, Delegation: g.ID, FirstUse: uint16(min(first, roster.MaxUses))}
	if err := s.addSecret(&c); err != nil {
		return nil, err
	}
	return &c, cmp.Or(s.CheckRequest(&c, s.now.Unix()), delegation.CheckSize(&c))
}

func (s *Session) nextUse(g *roster.Delegation, taken []roster.Uses) int {
	return g.NextUse(slices.Concat(taken, lists.Map(s.Record.Pledges, func(p safety.Pledge) roster.Uses { return p.Uses }))...)
}

// Request returns the delegate's open request for a change, or else signs one. That must not leave until the record is durable.
func (s *Session) Request(c roster.Change, open []delegation.Request, taken []roster.Uses) (delegation.Request, error) {
	for _, r := range open {
		if s.repeatsRequest(c, r.Change) && s.IsLast(r.Change, open) && s.CheckRequest(r.Change, s.now.Unix()) == nil {
			return r, nil
		}
	}
	for _, item := range s.Survey().Waiting {
		if queued := item.Change(); s.repeatsRequest(c, &queued) && s.IsLast(&queued, open) && !s.spent(item) {
			return delegation.Request{Change: &queued, Tally: chain.Tally{Change: queued.ID()}}, nil
		}
	}
	request, err := s.DraftRequest(c, taken)
	if err == nil {
		err = s.rules.SignWarrant(request)
	}
	if err != nil {
		return delegation.Request{}, err
	}
	return delegation.Request{Change: request, Tally: chain.Tally{Change: request.ID()}}, nil
}

// Logged returns this delegate's edit that came of the same command as c, if the log has lately accepted it, it still holds,
// and no later request can undo it.
func (s *Session) Logged(c roster.Change, open []delegation.Request, taken []roster.Uses) (request roster.Change, ok bool) {
	ended := func(e roster.MemberEdit) bool { return e.Expires != 0 && e.Expires.PassedBy(s.now) }
	for e := range s.Ledger.Lately() {
		body, _ := e.Open() // the ledger opened it before taking it
		for _, logged := range body.Changes {
			// After that, "14d" asks for a later end.
			recent := s.now.Sub(time.UnixMilli(logged.Made)) < roster.RequestLifetime && !slices.ContainsFunc(logged.Edit, ended)
			same := s.repeatsRequest(c, &logged) && (recent || Intent(c) == Intent(logged))
			if same && len(logged.Edit) > 0 && changesNothing(s.Head.Roster, logged) {
				return logged, s.IsLast(&logged, open) && s.seesAllAfter(&logged, open, taken)
			}
		}
	}
	return request, false
}

// IsLast reports whether no later request of the same delegate that is open or queued concerns the same devices. Only such a request can be run again.
func (s *Session) IsLast(request *roster.Change, open []delegation.Request) bool {
	return !slices.ContainsFunc(s.askedAfter(request, open), func(later *roster.Change) bool {
		return len(lists.Among(later.Subjects(), request.Subjects())) > 0
	})
}

// askedAfter returns the later requests of the same delegate that are open or queued.
func (s *Session) askedAfter(request *roster.Change, open []delegation.Request) []*roster.Change {
	all := lists.Map(open, func(r delegation.Request) *roster.Change { return r.Change })
	for _, h := range s.order {
		all = append(all, h.Change)
	}
	return lists.Filter(all, func(c *roster.Change) bool {
		return c.Warrant != nil && c.Warrant.Key == request.Warrant.Key && (c.Warrant.Delegation != request.Warrant.Delegation || c.Warrant.FirstUse > request.Warrant.FirstUse)
	})
}

// seesAllAfter reports whether each use since a request is logged, or belongs to a request that is held here. One that this device has lost may be open at the agents.
func (s *Session) seesAllAfter(request *roster.Change, open []delegation.Request, taken []roster.Uses) bool {
	g, ok := s.Delegation()
	if !ok {
		return false
	}
	seen, first := lists.Map(s.askedAfter(request, open), (*roster.Change).Uses), 0
	if g.ID == request.Warrant.Delegation {
		first = request.Uses().End
	}
	for n, end := first, s.nextUse(g, taken); n < end; n++ {
		if use := (roster.Uses{Delegation: g.ID, First: n, End: n + 1}); !g.HasSpent(use) && !slices.ContainsFunc(seen, use.Overlaps) {
			return false
		}
	}
	return true
}

// repeatsRequest reports whether c comes of the same command as one of this delegate's requests. An expiry such as "14d" has moved on with the clock.
func (s *Session) repeatsRequest(c roster.Change, request *roster.Change) bool {
	if request.Warrant == nil || request.Warrant.Key != s.rules.Self {
		return false
	}
	const prompt = time.Minute // between reading the expiry and signing
	drift := s.now.Sub(time.UnixMilli(request.Made)) + prompt
	turnBack := func(now *roster.Expiry, then roster.Expiry) {
		if *now > then && now.Time().Sub(then.Time()) <= drift {
			*now = then
		}
	}
	c.Add, c.Edit = slices.Clone(c.Add), slices.Clone(c.Edit)
	for i := range min(len(c.Add), len(request.Add)) {
		turnBack(&c.Add[i].Expires, request.Add[i].Expires)
	}
	for i := range min(len(c.Edit), len(request.Edit)) {
		turnBack(&c.Edit[i].Expires, request.Edit[i].Expires)
	}
	return Intent(c) == Intent(*request)
}

// ForfeitUses keeps an admin whose record was lost from endorsing with any use that it may have pledged. It names the delegates concerned.
func (s *Session) ForfeitUses() []string {
	if s.IsAdmin() != nil {
		return nil
	}
	return s.rules.ForfeitUses()
}

// An Answer is what an agent makes of a request: its approval among the Tally, or else a Refusal.
type Answer struct {
	delegation.Request
	Refusal error
}

// Serve is Sign for an agent that also answers delegates' requests. Those that a quorum
// has approved reach the queue one batch at a time, except that no removal waits.
func (s *Session) Serve(open []delegation.Request, o Options) (Result, error) {
	if len(open) == 0 || s.IsAdmin() != nil {
		return s.Sign(o)
	}
	answers, err := s.answer(open, o)
	if err != nil {
		return Result{}, err
	}
	r, err := s.Sign(o)
	r.Answers = answers
	if i := slices.IndexFunc(answers, func(a Answer) bool { return errors.Is(a.Refusal, ErrOldRecord) }); i >= 0 {
		r.Held = answers[i].Refusal
	}
	return r, err
}

// answer leaves out the requests that the agent has approved before.
func (s *Session) answer(open []delegation.Request, o Options) (answers []Answer, err error) {
	defer s.look()
	s.rules.MayBeOld = o.MayBeOld
	busy := slices.ContainsFunc(s.due(s.Base()), func(c *named) bool { return s.Decided(c.id) })
	for _, r := range open {
		id := r.Change.ID()
		if s.rules.HasApproved(id) || s.IsSaved(id) || s.Ledger.Fate(id, r.Change.Base, s.Head.Hash) == chain.Landed {
			continue
		}
		_, answered := r.Tally.By(s.rules.Self)
		adopt := r.Change.OnlyAsksToRemove() || (!busy || len(r.Change.Remove) > 0) && s.hasAWayIn(r.Tally)
		if ripe := (adopt || s.rules.Unsigned(r.Change.Remove)) && s.Ledger.WouldDecide(r.Tally); answered && !ripe {
			continue
		}
		var t chain.Tally
		refusal := cmp.Or(lists.Map(open, func(o delegation.Request) error { return s.CheckOwners(r.Change, o.Change) })...)
		if refusal == nil {
			t, refusal = s.rules.Endorse(r.Change, r.Tally, adopt)
		}
		if t.Change = id; errors.As(refusal, new(safety.KeyError)) {
			return nil, refusal
		} else if refusal != nil || !answered {
			answers = append(answers, Answer{delegation.Request{Change: r.Change, Tally: t}, refusal})
		}
	}
	return answers, nil
}

// hasAWayIn reports whether a request's own approvers can pass every undecided or rejected change in the queue. If not, it stays outside, where
// a revocation still ends it. Inside it would have its votes already, and land ahead of the revocation whenever the way cleared.
func (s *Session) hasAWayIn(t chain.Tally) bool {
	a := s.Head.Roster.Authority()
	approvers := lists.Filter(safety.AdminKeys(a), func(admin wire.Key) bool { _, approved := t.By(admin); return approved || admin == s.rules.Self })
	doubted := lists.Filter(s.doubted(), func(h *held) bool { return s.helpsItsVoters(h.id) })
	return lists.Every(slices.Concat(s.findObstacles(), doubted), func(h *held) bool { return len(s.MayDeny(approvers, h.id)) > len(a.Admins)-a.K })
}

// AheadOfRevoking returns the requests in the queue that revoking some delegates comes too late for. It leaves out the removals that are in force.
func (s *Session) AheadOfRevoking(delegates []wire.Key) []Item {
	return lists.Filter(s.Survey().Waiting, func(item Item) bool {
		c := item.Change()
		inForce := c.OnlyAsksToRemove() && lists.Every(c.Remove, s.Ledger.Barred)
		return c.Warrant != nil && slices.Contains(delegates, c.Warrant.Key) && !inForce
	})
}

// NeedsNoAdmin reports whether an item is one that agents are landing for a delegate.
func (i Item) NeedsNoAdmin(l *chain.Ledger) bool {
	c := i.Change()
	if c.OnlyRemoves() {
		return !slices.ContainsFunc(c.Remove, func(key wire.Key) bool { return !l.ByAgents(key) })
	}
	return c.Warrant != nil && i.Settled()
}

func (d *describer) delegation(c *roster.Change) {
	for _, key := range c.Revoke {
		name := "the holder of"
		if g, ok := d.r.Delegation(key); ok {
			name = g.Name + ","
		}
		d.say("revoke the delegation to %s key %s", name, d.key(key))
	}
	if g := c.Delegate; g != nil {
		power := "add, edit and remove"
		if g.RemoveOnly {
			power = "only remove"
		}
		d.say("let %s (key %s) %s devices %d times, until %s, with no admin deciding", g.Name, d.key(g.Key), power, g.Uses, g.Expires)
		d.say("limit %s to the tags %s", g.Name, list(g.Tags))
		d.say("limit %s to the networks %s", g.Name, list(g.Networks))
	}
	if w := c.Warrant; w != nil {
		d.say("by delegation to %s (key %s), up to use %d", w.Name, d.key(w.Key), c.Uses().End)
	}
}
