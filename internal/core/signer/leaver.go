package signer

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer/safety"
)

// outlastsALeaver refuses a change that gives a person a device, if the removal of
// all that person's devices was not accepted when the change was made, and misses that one.
func (b *board) outlastsALeaver(c roster.Change, q *queue) error {
	if len(c.Add)+len(c.Edit) == 0 {
		return nil
	}
	rivals := append(lists.Filter(q.savedSince(c.Base), savedChange.givesAReason), q.leavers()...)
	if len(rivals) == 0 {
		return nil
	}
	owners := q.owners()
	if slices.ContainsFunc(c.Add, func(m roster.Member) bool { _, waits := owners[m.Key]; return !waits }) { // it is only being proposed
		owners = FutureOwners(b.Tip.Roster, append([]roster.Change{c}, lists.Map(q.items, Item.Change)...))
	}
	given := givenBy(b.Tip.Roster, c, owners)
	for _, rival := range rivals {
		removed := lists.Set(rival.Remove)
		for _, m := range given {
			if removal.SaysLeft(rival.Reason, m.Owner) && !removed[m.Key] {
				return fmt.Errorf("%w: %s removes the devices of %s, who would still own %s; reject one of the two, or name another --owner",
					roster.ErrOverruled, rival.id.Short(), m.Owner, m.Name)
			}
		}
	}
	return nil
}

func (c savedChange) givesAReason() bool { return c.Reason != "" && len(c.Remove) > 0 }

// givenBy returns the devices that a change adds or hands on, each with its name and future owner.
func givenBy(r *roster.Roster, c roster.Change, owners map[wire.Key]string) (given []roster.Member) {
	for _, m := range c.Add {
		m.Owner = owners[m.Key]
		given = append(given, m)
	}
	for _, e := range r.Forward(&c).Edit {
		if e.Owner != nil {
			given = append(given, roster.Member{Key: e.Key, Name: r.Label(e.Key), Owner: *e.Owner})
		}
	}
	return given
}

// Stragglers returns the removals that finish those of leavers among some items. Each is of the devices that were given
// to its person by admins who had not heard of the leaving, in changes that are past rejecting. It fails for any that it cannot remove, and still returns the others.
func (s *Session) Stragglers(items []Item) (more []Item, kept error) {
	for _, item := range items {
		c := item.Change()
		missed := s.missedBy(c)
		if len(missed) == 0 {
			continue
		}
		rest, err := s.Prepare(Proposal{Change: roster.Change{Remove: missed, Reason: c.Reason}})
		if err != nil {
			names := list(lists.Map(missed, s.Tip.Roster.Label))
			kept = errors.Join(kept, fmt.Errorf("the leaver was given %s while the removal waited, and that is NOT removed: %w", names, err))
		} else if !slices.ContainsFunc(slices.Concat(items, more), func(other Item) bool { return other.id == rest.id }) {
			more = append(more, rest)
		}
	}
	return more, kept
}

func (s *Session) missedBy(c roster.Change) []wire.Key {
	if !removesALeaver(&c) {
		return nil
	}
	decided := lists.Map(lists.Filter(s.Beside(), Item.Settled), Item.Change)
	after, _ := s.Tip.Roster.Apply(decided...)
	for _, saved := range savedSince(s.Ledger, s.Tip, c.Base) {
		decided = append(decided, saved.Change)
	}
	return slices.DeleteFunc(s.keptDespite(c, decided, after), s.spared)
}

func removesALeaver(c *roster.Change) bool {
	return removal.IsLeaverReason(c.Reason) && c.OnlyRemoves()
}

// keptDespite returns the devices that some changes have given a leaver, who still has them in a roster, and that the removal misses.
func (b *board) keptDespite(c roster.Change, gifts []roster.Change, r *roster.Roster) (keys []wire.Key) {
	for _, gift := range gifts {
		for _, given := range givenBy(r, gift, nil) {
			m, stays := r.Member(given.Key)
			if stays && removal.SaysLeft(c.Reason, m.Owner) && !r.IsGateway(m) {
				keys = append(keys, m.Key)
			}
		}
	}
	return slices.DeleteFunc(lists.Without(lists.SortedSet(keys), c.Remove), b.Ledger.Barred)
}

// A remnant is what a leaver still owns after a removal, and would not if its admins had known of each other's changes.
type remnant struct {
	of   *roster.Change
	keys []wire.Key
}

// leftWithLeavers returns the removals of the remnants that no waiting item covers. Own holds one admin's approvals.
func (b *board) leftWithLeavers(waiting []Item, own []safety.Approval) (items []Item) {
	remnants := slices.Concat(b.loggedRemnants(), b.overtakenRemnants(own))
	if len(remnants) == 0 {
		return nil
	}
	shown := removedBy(waiting)
	for _, r := range remnants {
		keys := lists.Filter(lists.SortedSet(r.keys), func(key wire.Key) bool { return !shown[key] && !b.Ledger.Barred(key) && !b.cleared(key) })
		if len(keys) == 0 {
			continue
		}
		c := roster.Change{Base: b.Head.Header.Position, Remove: keys, Reason: r.of.Reason}
		item := newItem(b.Tip.Roster, false, name(&c, c.ID()))
		item.orderOnly = true
		item.say("The removal %s of a leaver's devices missed what that person was given meanwhile.", ID(r.of).Short())
		items = append(items, item)
		maps.Copy(shown, lists.Set(keys))
	}
	return items
}

// cleared reports whether a quorum has said no to the removal of a key, even if it has approved a replacement since.
func (b *board) cleared(key wire.Key) bool {
	noes := lists.Filter(b.Ledger.WithdrawalsFor(key), func(w chain.Withdrawal) bool { return !w.Renews || len(w.Opposes) > 0 })
	return len(noes) >= b.Head.Roster.Authority().K
}

// overtakenRemnants returns those of the removals that will never be logged, since replacements have removed all their keys.
func (b *board) overtakenRemnants(own []safety.Approval) (remnants []remnant) {
	note := func(c *roster.Change) {
		if keys := slices.DeleteFunc(removal.Outlived(b.Tip.Roster, c), b.cleared); len(keys) > 0 && b.overtakenWhole(c) {
			remnants = append(remnants, remnant{c, lists.Map(keys, b.Tip.Roster.Holder)})
		}
	}
	for i := range own {
		note(&own[i].Change)
	}
	for _, h := range b.order {
		if removesALeaver(h.Change) && len(b.Backers(h.Change, h.id)) > 0 {
			note(h.Change)
		}
	}
	return remnants
}

// overtakenWhole reports whether the history in hand shows that replacements, and no removal, took a removal's keys.
func (b *board) overtakenWhole(c *roster.Change) bool {
	logs := func(saved savedChange) bool {
		return saved.OnlyRemoves() && len(lists.Among(saved.Remove, c.Remove)) > 0
	}
	return safety.Repeats(b.Tip.Roster, c) && b.Ledger.Fate(c.ID(), c.Base, b.Tip.Hash) == chain.Absent &&
		!slices.ContainsFunc(savedSince(b.Ledger, b.Tip, c.Base), logs)
}

// loggedRemnants returns those of the removals in the saved entries that every tool is given.
func (b *board) loggedRemnants() (remnants []remnant) {
	entries := lists.Map(b.Ancestry(b.Tip), func(n *chain.Node) chain.Entry { return n.Entry })
	if !slices.ContainsFunc(entries, func(e chain.Entry) bool { return removal.MayNameALeaver(e.Body) }) && !b.Ledger.LatelyMayNameALeaver() {
		return nil
	}
	entries = slices.AppendSeq(entries, b.Ledger.Lately())
	var gifts []roster.Change
	var positions []uint64
	for _, e := range entries {
		body, _ := e.Open() // the ledger opened it before taking it
		for _, c := range body.Changes {
			if removesALeaver(&c) && !lists.Every(c.Remove, b.cleared) {
				remnants, positions = append(remnants, remnant{of: &c}), append(positions, e.Header.Position)
			} else if len(c.Add)+len(c.Edit) > 0 {
				gifts = append(gifts, c)
			}
		}
	}
	for i, r := range remnants {
		unaware := lists.Filter(gifts, func(gift roster.Change) bool { return gift.Base < positions[i] })
		aware := lists.Filter(gifts, func(gift roster.Change) bool { return gift.Base >= positions[i] })
		remnants[i].keys = lists.Without(b.keptDespite(*r.of, unaware, b.Tip.Roster), b.keptDespite(*r.of, aware, b.Tip.Roster))
	}
	return remnants
}
