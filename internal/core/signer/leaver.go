package signer

import (
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
)

// outlastsALeaver refuses a change that gives a person a device, if the removal of
// all that person's devices was not accepted when the change was made, and misses that one.
func (b *board) outlastsALeaver(c roster.Change, beside func() []Item) error {
	if len(c.Add)+len(c.Edit) == 0 {
		return nil
	}
	rivals, waiting := savedSince(b.Ledger, b.Tip, c.Base), []roster.Change{c}
	for _, item := range beside() {
		rivals, waiting = append(rivals, savedChange{item.Change(), item.id}), append(waiting, item.Change())
	}
	given := givenBy(b.Tip.Roster, c, waiting)
	for _, rival := range lists.Filter(rivals, func(rival savedChange) bool { return rival.Reason != "" && len(rival.Remove) > 0 }) {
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

// givenBy returns the devices that one of the waiting changes adds or hands on, each with its name and future owner.
func givenBy(r *roster.Roster, c roster.Change, waiting []roster.Change) (given []roster.Member) {
	owners := FutureOwners(r, waiting)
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
// to its person by admins who had not heard of the leaving, in changes that are past rejecting.
func (s *Session) Stragglers(items []Item) (more []Item, _ error) {
	for _, item := range items {
		c := item.Change()
		missed := s.missedBy(c)
		if len(missed) == 0 {
			continue
		}
		rest, err := s.Prepare(Proposal{Change: roster.Change{Remove: missed, Reason: c.Reason}})
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(slices.Concat(items, more), func(other Item) bool { return other.id == rest.id }) {
			more = append(more, rest)
		}
	}
	return more, nil
}

func (s *Session) missedBy(c roster.Change) (keys []wire.Key) {
	if !c.OnlyRemoves() || !removal.IsLeaverReason(c.Reason) {
		return nil
	}
	decided := lists.Map(lists.Filter(s.Beside(), Item.Settled), Item.Change)
	after, _ := s.Tip.Roster.Apply(decided...)
	for _, saved := range savedSince(s.Ledger, s.Tip, c.Base) {
		decided = append(decided, saved.Change)
	}
	for _, rival := range decided {
		for _, given := range givenBy(after, rival, nil) {
			m, stays := after.Member(given.Key)
			if stays && removal.SaysLeft(c.Reason, m.Owner) && !after.IsGateway(m) {
				keys = append(keys, m.Key)
			}
		}
	}
	return lists.Filter(lists.Without(lists.SortedSet(keys), c.Remove), func(key wire.Key) bool { return !s.Ledger.Barred(key) && !s.spared(key) })
}
