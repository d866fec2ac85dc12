package signer

import (
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/roster"
)

// Outside returns the open requests that have not reached the queue, oldest first. They may land all the same.
func (s *Session) Outside(open []delegation.Request) (requests []roster.Change) {
	for _, r := range open {
		if !slices.ContainsFunc(s.order, func(h *held) bool { return h.id == r.Tally.Change }) {
			requests = append(requests, *r.Change)
		}
	}
	return requests
}

// Correction prepares a delegate's edit that has an effect only after one of its own edits outside the queue, which it undoes.
// The log takes the two for concurrent, so this refuses a correction that would give back what the other takes away.
func (s *Session) Correction(build func(*roster.Roster) (roster.Change, error), open []delegation.Request) (_ Item, corrects bool, _ error) {
	own := slices.DeleteFunc(s.Outside(open), func(c roster.Change) bool { return c.Warrant.Key != s.rules.Self || len(c.Edit) == 0 })
	for ; len(own) > 0; own = own[:len(own)-1] { // the last may be this correction, if the command is run again
		before, _ := s.Roster().Apply(own...)
		c, err := build(before)
		if err != nil || len(c.Edit) == 0 || s.vet(Proposal{Change: c}, before) != nil {
			continue
		}
		c.Seen = s.Head.Roster.Revision()
		related := lists.Filter(own, func(o roster.Change) bool { return len(lists.Among(o.Subjects(), c.Subjects())) > 0 })
		_, without := s.Roster().Apply(related...)
		if _, with := s.Roster().Apply(append(related, c)...); len(related) > 0 && len(with) > len(without) {
			return Item{}, true, fmt.Errorf("%w: your request %s is still open, and this cannot undo it yet; end that with 'qmesh reject %[2]s', or run this again once it is accepted",
				roster.ErrOverruled, s.overruling(related, c).ID().Short())
		}
		return newItem(before, false, name(&c, c.ID())), true, nil
	}
	return Item{}, false, nil
}

// overruling returns the last of some requests that a correction would undo, and cannot.
func (s *Session) overruling(requests []roster.Change, c roster.Change) *roster.Change {
	for _, o := range slices.Backward(requests) {
		changed, _ := s.Roster().Apply(o)
		if _, problems := s.Roster().Apply(o, c); len(problems) > 0 && !changesNothing(changed, c) {
			return &o
		}
	}
	return &requests[len(requests)-1]
}
