package signer

import (
	"fmt"
	"net/netip"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// The log applies a replacement as every release does, so the tools must say where that is not what it seems.

// givenBack says what a rival takes from a device that a replacement names for its successor.
// The log sees that as the successor's own, so nothing overrules it.
func givenBack(r *roster.Roster, replacement Item, rival savedChange) (lines []string) {
	c := replacement.Change()
	old := DeviceName(r, c.Replaces)
	if len(c.AddVouchers) > 0 && slices.Contains(rival.DropVouchers, c.Replaces) {
		lines = append(lines, fmt.Sprintf("%s retires %s as a voucher, and %s gives that seat to its successor", rival.id.Short(), old, replacement.ID))
	}
	for _, edit := range rival.Edit {
		if edit.Key != c.Replaces || len(c.Add) == 0 {
			continue
		}
		if given := slices.Concat(lists.Among(edit.Leave, c.Add[0].Networks), lists.Among(edit.Untag, c.Add[0].Tags)); len(given) > 0 {
			lines = append(lines, fmt.Sprintf("%s takes %s from %s, and %s gives that to its successor", rival.id.Short(), list(given), old, replacement.ID))
		}
	}
	return lines
}

// strandedRoutes refuses a replacement that leaves part of the old device's subnets to nobody.
// The log drops a whole route if another gateway has any of it.
func strandedRoutes(before, after *roster.Roster, c *roster.Change) error {
	if c.Replaces == (wire.Key{}) || len(c.Add) == 0 {
		return nil
	}
	place, _ := before.Place(c.Replaces)
	heir, added := after.Member(c.Add[0].Key)
	if !added {
		return nil
	}
	for _, route := range place.Routes {
		covers := func(other netip.Prefix) bool { return other.Bits() <= route.Bits() && other.Overlaps(route) }
		rivals := lists.Filter(after.Routers(), func(m *roster.Member) bool { return heir.Shares(m) && slices.ContainsFunc(m.Routes, route.Overlaps) })
		if len(rivals) > 0 && !slices.ContainsFunc(rivals, func(m *roster.Member) bool { return slices.ContainsFunc(m.Routes, covers) }) {
			return fmt.Errorf("%w: %s routes part of %s, so %s would get none of it; take that away first, with 'qmesh route remove'", roster.ErrTaken, rivals[0].Name, route, heir.Name)
		}
	}
	return nil
}
