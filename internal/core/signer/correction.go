package signer

import (
	"fmt"
	"slices"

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
		if _, problems := s.Roster().Apply(append(own, c)...); len(problems) > 0 {
			return Item{}, true, fmt.Errorf("%w: your request %s is still open, and this cannot undo it yet; have an admin reject that, or run this again once it is accepted",
				roster.ErrOverruled, own[len(own)-1].ID().Short())
		}
		return newItem(before, false, name(&c, c.ID())), true, nil
	}
	return Item{}, false, nil
}
