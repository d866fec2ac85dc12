package signer

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// The log applies a replacement as every release does, so the tools must say where that is not what it seems.

// A replacement is one of those in the change with an id.
type replacement struct {
	roster.Change
	id string
}

func (c replacement) conflicts(r *roster.Roster, rivals []savedChange) (found []Conflict) {
	for _, rival := range rivals {
		for _, text := range c.givenBack(r, rival) {
			found = append(found, Conflict{With: rival.id, Text: text, Restores: true})
		}
		if text, lost := c.lostSeat(r, rival); lost {
			found = append(found, Conflict{With: rival.id, Text: text})
		}
	}
	return found
}

// givenBack says what a rival takes from a device that a replacement names for its successor.
// The log sees that as the successor's own, so nothing overrules it.
func (c replacement) givenBack(r *roster.Roster, rival savedChange) (lines []string) {
	old := DeviceName(r, c.Replaces)
	if len(c.AddVouchers) > 0 && slices.Contains(rival.DropVouchers, c.Replaces) {
		lines = append(lines, fmt.Sprintf("%s retires %s as a voucher, and %s gives that seat to its successor", rival.id.Short(), old, c.id))
	}
	for _, edit := range rival.Edit {
		if edit.Key != c.Replaces || len(c.Add) == 0 {
			continue
		}
		given := slices.Concat(lists.Among(edit.Leave, c.Add[0].Networks), lists.Among(edit.Untag, c.Add[0].Tags))
		for _, route := range lists.Among(edit.DropRoutes, c.Add[0].Routes) {
			given = append(given, route.String())
		}
		if len(given) > 0 {
			lines = append(lines, fmt.Sprintf("%s takes %s from %s, and %s gives that to its successor", rival.id.Short(), list(given), old, c.id))
		}
	}
	return lines
}

// lostSeat says that a replacement does not hand on a seat that a rival gives the old device. Its proposer decides on that, by what was saved.
func (c replacement) lostSeat(r *roster.Roster, rival savedChange) (text string, lost bool) {
	if len(c.AddVouchers) > 0 || !slices.Contains(rival.AddVouchers, c.Replaces) {
		return "", false
	}
	return fmt.Sprintf("%s makes %s a voucher, and after %s its successor is no voucher, until you promote the successor with 'qmesh voucher add'",
		rival.id.Short(), DeviceName(r, c.Replaces), c.id), true
}

// missesASeat refuses a voucher's retirement once that device has left its seat to a successor, which the log would leave seated.
func missesASeat(r *roster.Roster, c *roster.Change) error {
	for _, key := range c.DropVouchers {
		heir := r.Holder(key)
		if r.Authority().IsVoucher(heir) && !slices.Contains(c.DropVouchers, heir) && !slices.Contains(c.AddVouchers, heir) {
			return fmt.Errorf("%w: %s has taken the seat of %s, and this would not retire it; reject this, and run 'qmesh voucher remove %s'",
				roster.ErrOverruled, r.Label(heir), r.Label(key), heir.Short())
		}
	}
	return nil
}

// strandedRoutes refuses a replacement that leaves part of the old device's subnets to nobody.
// The log drops a whole route if another gateway has any of it.
func strandedRoutes(before, after *roster.Roster, c *roster.Change) error {
	for _, one := range c.EachReplacement() {
		if err := strandedBy(before, after, &one); err != nil {
			return err
		}
	}
	return nil
}

func strandedBy(before, after *roster.Roster, c *roster.Change) error {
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
		if len(rivals) > 0 && !slices.ContainsFunc(rivals, func(m *roster.Member) bool { return m.In(heir.Networks[0]) }) {
			return fmt.Errorf("%w: %s routes %s at another site, so %s would get none of it; first take %[2]s out of the networks that they share", roster.ErrTaken, rivals[0].Name, route, heir.Name)
		}
	}
	return nil
}

// passedOn says what a rival gives a device that the replacement hands to another person. Neither proposer may have seen the other.
func (c replacement) passedOn(r *roster.Roster, rival savedChange) (lines []string) {
	for _, e := range rival.Edit {
		if given := slices.Concat(e.Join, e.Tag); e.Key == c.Replaces && len(given) > 0 && c.changesOwner(r) {
			lines = append(lines, fmt.Sprintf("%s gives %s to %s, and %s passes that to %s, which %s owns",
				rival.id.Short(), list(given), DeviceName(r, c.Replaces), c.id, c.Add[0].Name, c.Add[0].Owner))
		}
	}
	return lines
}

func (c replacement) changesOwner(r *roster.Roster) bool {
	place, _ := r.Place(c.Replaces)
	return c.Add[0].Owner != "" && !strings.EqualFold(c.Add[0].Owner, place.Owner)
}

// handovers returns the conflicts between the replacements and the grants among some changes, by the id of either.
func handovers(r *roster.Roster, changes []savedChange) map[wire.Hash][]Conflict {
	found := map[wire.Hash][]Conflict{}
	for _, c := range changes {
		for _, one := range c.EachReplacement() {
			for _, rival := range changes {
				for _, text := range (replacement{one, c.id.Short()}).passedOn(r, rival) {
					found[c.id] = append(found[c.id], Conflict{With: rival.id, Text: text})
					found[rival.id] = append(found[rival.id], Conflict{With: c.id, Text: text, Restores: true})
				}
			}
		}
	}
	return found
}

// successors names the devices that a change reaches in place of those that it names.
func (p *previewer) successors(c roster.Change) {
	keys := slices.SortedFunc(maps.Keys(lists.Set(c.Concerns())), wire.Key.Compare)
	reached := lists.Set(p.before.Forward(&c).Concerns())
	previewEach(p, lists.Filter(keys, func(key wire.Key) bool { return !reached[key] }), func(key wire.Key) {
		if heir := p.before.Holder(key); heir != key {
			p.say("%s is replaced first, so this applies to %s (key %s)", p.before.Label(key), p.before.Label(heir), heir.Short())
		}
	})
}

// FutureOwners returns who would own each device that some changes add after r. A successor that names
// no owner has its predecessor's, whether that is a member, is removed, or waits to be added itself.
func FutureOwners(r *roster.Roster, changes []roster.Change) map[wire.Key]string {
	owners, replaces := map[wire.Key]string{}, map[wire.Key]wire.Key{}
	for _, c := range changes {
		for _, m := range c.Add {
			owners[m.Key], replaces[m.Key] = m.Owner, c.Replaced(m.Key)
		}
	}
	var ownerOf func(wire.Key) string
	ownerOf = func(key wire.Key) string {
		old := replaces[key]
		delete(replaces, key) // so that a ring of replacements ends
		if place, known := r.Place(key); known {
			return place.Owner
		}
		if owners[key] == "" && old != (wire.Key{}) {
			owners[key] = ownerOf(old)
		}
		return owners[key]
	}
	for key := range owners {
		ownerOf(key)
	}
	return owners
}
