package signer

import (
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/roster"
)

// endsAPairTooSoon refuses to withdraw a pair's last subnet ahead of a change that gives it another.
// A gateway with no subnet loses its standby, and the new subnet would not bring that back.
func (b *board) endsAPairTooSoon(item Item, beside func() []Item) error {
	r, c := b.Tip.Roster, item.Change()
	drops := lists.Filter(r.Forward(&c).Edit, func(e roster.MemberEdit) bool { return len(e.DropRoutes) > 0 && hasStandby(r, e) })
	if len(drops) == 0 {
		return nil
	}
	routes := func(e roster.MemberEdit) bool { return len(e.AddRoutes)+len(e.DropRoutes) > 0 }
	queue := lists.Filter(beside(), func(o Item) bool { return slices.ContainsFunc(o.Change().Edit, routes) })
	place := slices.IndexFunc(queue, func(o Item) bool { return o.id == item.id })
	if place < 0 { // a new change follows all that waits
		return nil
	}
	newer := func(o Item) bool { return o.Change().Made > c.Made } // rivals land in the order in which they were made
	ahead := slices.DeleteFunc(slices.Clone(queue[:place]), newer)
	r, _ = r.Apply(plain(changesOf(ahead))...)
	inTurn, _ := r.Apply(c)
	for _, later := range append(lists.Filter(queue[:place], newer), queue[place+1:]...) {
		swapped, _ := r.Apply(later.Change(), c)
		for _, e := range drops {
			if hasStandby(swapped, e) && !hasStandby(inTurn, e) {
				return fmt.Errorf("%w: %s would lose its standby, since this lands before %s gives it another subnet; reject this, and propose it afresh once that is accepted",
					roster.ErrOverrules, r.Label(e.Key), later.ID)
			}
		}
	}
	return nil
}

func hasStandby(r *roster.Roster, e roster.MemberEdit) bool {
	_, paired := r.Standby(e.Key)
	return paired
}
