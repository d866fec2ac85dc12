package safety

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
)

// ListedApart returns those keys in a removal of several that some admin wants removed without all the rest.
// It leaves out the wishes of the ignored admins, and those that a quorum has rejected.
func (v *View) ListedApart(c *roster.Change, ignored ...wire.Key) map[wire.Key]bool {
	if len(c.Remove) < 2 || !c.OnlyRemoves() {
		return nil
	}
	open, apart := lists.Set(lists.Filter(c.Remove, func(key wire.Key) bool { return !v.Ledger.Barred(key) })), map[wire.Key]bool{}
	shared := func(keys []wire.Key) []wire.Key {
		return lists.Filter(keys, func(key wire.Key) bool { return open[key] })
	}
	ask := func(keys, admins []wire.Key) {
		for _, key := range keys {
			stands := func(admin wire.Key) bool { return len(v.Opponents(admin, key)) < v.Head.Roster.Authority().K }
			apart[key] = apart[key] || slices.ContainsFunc(lists.Without(admins, ignored), stands)
		}
	}
	for _, n := range v.Nodes {
		for i, id := range n.IDs {
			if keys := shared(n.Changes[i].Remove); len(keys) > 0 && len(keys) < len(open) && !v.TurnedDown(id) {
				ask(keys, v.Backers(&n.Changes[i], id))
			}
		}
	}
	var whole []wire.Key // whose tools may have signed for some of the keys again
	orders := v.Ledger.Orders()
	for _, o := range orders {
		if len(shared(o.Keys)) == len(open) {
			whole = append(whole, removal.SignersOf(o.Sigs)...)
		}
	}
	whole = append(whole, v.Backers(c, c.ID())...)
	for _, o := range orders {
		ask(shared(o.Keys), lists.Without(removal.SignersOf(o.Sigs), whole))
	}
	return apart
}
