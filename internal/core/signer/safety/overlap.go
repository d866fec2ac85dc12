package safety

import (
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
)

// AskersApart returns, for the keys in a removal of several, the admins who want that key removed without all the rest.
// It leaves out what a quorum has rejected, and the changes whose IDs are rejected.
func (v *View) AskersApart(c *roster.Change, rejected func(wire.Hash) bool) map[wire.Key][]wire.Key {
	if len(c.Remove) < 2 || !c.OnlyRemoves() {
		return nil
	}
	open, askers := lists.Set(lists.Filter(c.Remove, func(key wire.Key) bool { return !v.Ledger.Barred(key) })), map[wire.Key][]wire.Key{}
	shared := func(keys []wire.Key) []wire.Key {
		return lists.Filter(keys, func(key wire.Key) bool { return open[key] })
	}
	ask := func(keys, admins []wire.Key) {
		for _, key := range keys {
			stands := func(admin wire.Key) bool { return len(v.Opponents(admin, key)) < v.Head.Roster.Authority().K }
			askers[key] = append(askers[key], lists.Filter(admins, stands)...)
		}
	}
	// The tools of those who signed it all may have signed and voted for any part, unasked.
	orders, whole := v.Ledger.Orders(), v.Backers(c, c.ID())
	for _, o := range orders {
		if len(shared(o.Keys)) == len(open) {
			whole = append(whole, removal.SignersOf(o.Sigs)...)
		}
	}
	turnedDown := map[wire.Hash]bool{}
	for _, n := range v.Nodes {
		for i, id := range n.IDs {
			part, keys := &n.Changes[i], shared(n.Changes[i].Remove)
			switch {
			case len(keys) == 0 || len(keys) == len(open) || rejected(ID(part)):
			case v.TurnedDown(id):
				turnedDown[ID(part)] = true
			case len(lists.Without(v.Signers(id), whole)) == 0: // so one of them proposed it
				ask(keys, v.Backers(part, id))
			default:
				ask(keys, lists.Without(v.Backers(part, id), whole))
			}
		}
	}
	disowned := map[wire.Key][]wire.Key{} // the signers of rejected lists, who have signed their keys singly too
	for _, o := range orders {
		if id := chain.RemovalID(o.Keys); rejected(id) || turnedDown[id] {
			for _, key := range shared(o.Keys) {
				disowned[key] = append(disowned[key], removal.SignersOf(o.Sigs)...)
			}
		}
	}
	for _, o := range orders {
		for _, key := range shared(o.Keys) {
			ask([]wire.Key{key}, lists.Without(lists.Without(removal.SignersOf(o.Sigs), whole), disowned[key]))
		}
	}
	return askers
}
