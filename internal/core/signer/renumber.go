package signer

import (
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/roster"
)

// endsAPairTooSoon refuses to withdraw a pair's last subnet while it could land ahead of a change that gives it another.
// A gateway with no subnet loses its standby, and before format 6 the new subnet would not bring that back.
func (b *board) endsAPairTooSoon(item Item, q *queue) error {
	r, c := b.Tip.Roster, item.Change()
	drops := lists.Filter(r.Forward(&c).Edit, func(e roster.MemberEdit) bool { return len(e.DropRoutes) > 0 && hasStandby(r, e) })
	if len(drops) == 0 || item.fresh { // it may be proposed, and wait
		return nil
	}
	adds := func(e roster.MemberEdit) bool { return len(e.AddRoutes) > 0 && !e.Closes() }
	for _, other := range q.alongside(item) {
		if !slices.ContainsFunc(other.Change().Edit, adds) {
			continue
		}
		behind, _ := r.Apply(other.Change(), c)
		ahead, _ := r.Apply(c, other.Change())
		for _, e := range drops {
			if hasStandby(behind, e) && !hasStandby(ahead, e) {
				return fmt.Errorf("%w: %s would lose its standby if this landed before %s gives it another subnet; "+
					"wait until that is saved, or if that waits behind this, reject this and propose it afresh", roster.ErrOverrules, r.Label(e.Key), other.ID)
			}
		}
	}
	return nil
}

// releasesForAPredecessor counts a replacement that only waits. It spares other changes the work of applying what does.
func (s *Session) releasesForAPredecessor(c *roster.Change) bool {
	return len(c.Edit) == 1 && len(c.Edit[0].DropRoutes) > 0 && s.Roster().ReleasesForAPredecessor(c)
}

func hasStandby(r *roster.Roster, e roster.MemberEdit) bool {
	_, paired := r.Standby(e.Key)
	return paired
}
