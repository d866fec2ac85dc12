package cli

import (
	"context"
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/roster"
)

const replaceHelp = "remove this `DEVICE`, unless it is removed already, and take over its owner, networks, tags, rules, routes and phones"

// replacing makes a change put a new device in the place of another, which it returns. With many, the change may add more devices.
func (s *sitting) replacing(ctx context.Context, c *roster.Change, device string, heir *roster.Member, many bool) (roster.Place, error) {
	old, err := s.findAny(ctx, device)
	if err != nil {
		return roster.Place{}, err
	}
	r := s.view.Saved()
	place, ok := r.Place(old)
	switch {
	case !ok:
		return place, withNext(fmt.Errorf("the log no longer holds what %s had", r.Label(old)), "add the new device with --network and --tag instead")
	case len(c.Replacements) >= roster.MaxPlaces:
		return place, fmt.Errorf("%w: one file replaces at most %d devices", roster.ErrLimit, roster.MaxPlaces)
	case many:
		c.Replacements = append(c.Replacements, roster.Replacement{Old: old, New: heir.Key})
	default:
		c.Replaces = old
	}
	if _, member := r.Member(old); member && !slices.Contains(c.Remove, old) {
		c.Remove = append(c.Remove, old)
	}
	// What the old device has is inherited and not granted, so that a concurrent withdrawal of it holds.
	heir.Networks, heir.Tags = lists.Without(heir.Networks, place.Networks), lists.Without(heir.Tags, place.Tags)
	heir.Routes = lists.Without(heir.Routes, place.Routes)
	return place, nil
}
