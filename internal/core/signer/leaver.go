package signer

import (
	"fmt"

	"qmesh/internal/base/lists"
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
