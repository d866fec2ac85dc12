package cli

import (
	"fmt"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

const replaceHelp = "remove this `DEVICE`, unless it is removed already, and take over its networks, tags, rules, routes and phones"

// replacing makes a change put its one new device in the place of another, which it returns.
func (s *sitting) replacing(c *roster.Change, device string) (roster.Place, error) {
	if len(c.Add) != 1 {
		return roster.Place{}, usagef("--replace takes one new device")
	}
	old, err := s.findAny(device)
	if err != nil {
		return roster.Place{}, err
	}
	r := s.view.Saved()
	c.Replaces = old
	if _, member := r.Member(old); member {
		c.Remove = []wire.Key{old}
	}
	place, ok := r.Place(old)
	if !ok {
		return place, withNext(fmt.Errorf("the log no longer holds what %s had", r.Label(old)), "add the new device with --network and --tag instead")
	}
	return place, nil
}
