package signer

import (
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

// Correction prepares a delegate's edit that has an effect only after its own edits outside the queue, since it undoes one of those.
func (s *Session) Correction(build func(*roster.Roster) (roster.Change, error), open []delegation.Request) (_ Item, ok bool) {
	own := slices.DeleteFunc(s.Outside(open), func(c roster.Change) bool { return c.Warrant.Key != s.rules.Self || len(c.Edit) == 0 })
	if len(own) == 0 {
		return Item{}, false
	}
	before, _ := s.Roster().Apply(own...)
	c, err := build(before)
	if err != nil || len(c.Edit) == 0 || s.vet(Proposal{Change: c}, before) != nil {
		return Item{}, false
	}
	c.Seen = s.Head.Roster.Revision()
	return newItem(before, false, name(&c, c.ID())), true
}
