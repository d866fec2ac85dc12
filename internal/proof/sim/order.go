package sim

import (
	"cmp"
	"maps"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer/safety"
)

// checkRemovalsOnce checks that no change in an entry only repeats removals, under another id.
func (o *oracle) checkRemovalsOnce(e *entry) {
	var earlier []wire.Hash
	for i := range e.Changes {
		c := &e.Changes[i]
		if !c.OnlyRemoves() {
			continue
		}
		id := chain.RemovalID(slices.SortedFunc(slices.Values(c.Remove), wire.Key.Compare))
		stays := func(key wire.Key) bool {
			_, gone := e.parent.roster.Removed(key)
			return !gone
		}
		if slices.Contains(earlier, id) || !slices.ContainsFunc(c.Remove, stays) {
			o.w.fail(Once, "%s repeats the removal of %v", e.name, o.w.nameAll(c.Remove))
		}
		earlier = append(earlier, id)
	}
}

// SameEitherWay promises that where the log has two saved changes in another order than some
// saved chain or the time of their proposal had, that order would have given the same access.
const SameEitherWay Promise = "same-either-way"

// checkSameEitherWay is the weaker promise beside checkOrder, and has no exception for
// the inside of an opener, for a chain that the vouchers passed by, or for a double-signer.
func (o *oracle) checkSameEitherWay(landed map[wire.Hash]place) {
	landed = maps.Clone(landed)
	for id, c := range o.changes { // a removal may land under another proposal's id
		if _, ok := landed[id]; !ok && c.OnlyRemoves() && safety.Removed(o.head().roster, c.Remove...) {
			landed[id] = o.placeOfRemoval(c.Remove)
		}
	}
	for _, e := range o.order[len(o.w.past):] {
		switch {
		case o.accepted(e):
			if !o.w.WrongClocks && !o.suspects() {
				o.checkOrderWithin(e)
			}
			if !e.Header.Motion() { // a reseat names its vouchers whatever else waits, so the later of two wins
				o.compareOrders(e.parent, o.asProposed(e), landed, e)
			}
		case e.saved && !o.void(e):
			var ids []wire.Hash
			fork := e
			for ; !o.accepted(fork); fork = fork.parent {
				ids = slices.Concat(fork.IDs, ids)
			}
			o.compareOrders(fork, ids, landed, e)
		}
	}
}

// checkOrderWithin checks that even inside one entry, no change precedes one that was saved before it was proposed.
func (o *oracle) checkOrderWithin(e *entry) {
	for i, id := range e.IDs {
		for _, earlier := range o.changes[id].after {
			for j := i + 1; j < len(e.IDs); j++ {
				first, second := &e.Changes[i], &e.Changes[j]
				// A change may be made long before a tool can first sign it. One that any tool makes unasked has no time.
				later := first.Made > second.Made && second.Made > 0
				if later && slices.Contains(earlier.IDs, e.IDs[j]) {
					o.w.fail(InOrder, "change %s was saved in %s before %s was proposed, and follows it in %s", e.IDs[j].Short(), earlier.name, id.Short(), e.name)
				}
			}
		}
	}
}

// asProposed returns an entry's changes with each one after those that were saved before it was proposed.
func (o *oracle) asProposed(e *entry) []wire.Hash {
	return slices.SortedStableFunc(slices.Values(e.IDs), func(a, b wire.Hash) int { return len(o.changes[a].after) - len(o.changes[b].after) })
}

// compareOrders applies some changes after an entry, as they come and as the log has them.
// It leaves out those that never landed.
func (o *oracle) compareOrders(after *entry, ids []wire.Hash, landed map[wire.Hash]place, e *entry) {
	ids = filter(ids, func(id wire.Hash) bool {
		_, ok := landed[id]
		return ok
	})
	logged := slices.SortedFunc(slices.Values(ids), func(a, b wire.Hash) int {
		return cmp.Or(landed[a].position-landed[b].position, landed[a].index-landed[b].index)
	})
	if slices.Equal(ids, logged) {
		return
	}
	o.w.seen["saved in another order"]++
	apply := func(ids []wire.Hash) (*roster.Roster, []error) {
		var changes []roster.Change
		for _, id := range ids {
			changes = append(changes, *o.changes[id].Change)
		}
		r, problems := after.roster.Apply(changes...)
		r, _ = r.Apply(roster.Change{Seat: true}) // a successor takes office at once or with the next entry
		return r, problems
	}
	saved, refused := apply(ids)
	final, refusedToo := apply(logged)
	// Of two changes that only together would leave too few admins or vouchers, the first wins.
	lockout := slices.ContainsFunc(append(refused, refusedToo...), func(err error) bool { return wire.Reason(err) == roster.ErrLockout })
	switch {
	case roster.SameAccess(saved, final):
	case lockout:
		o.w.seen["first come, at a lockout"]++
	default:
		o.w.say("as saved: %+v %v; as logged: %+v %v", saved.Authority(), refused, final.Authority(), refusedToo)
		o.w.fail(SameEitherWay, "the changes up to %s give other access in the log's order", e.name)
	}
}

// placeOfRemoval returns where the log has removed the last of some keys. A removal may land under any id.
func (o *oracle) placeOfRemoval(keys []wire.Key) (at place) {
	for position, e := range o.chain {
		for i := range e.Changes {
			if left := lists.Without(keys, e.Changes[i].Remove); len(left) < len(keys) {
				keys, at = left, place{position, i}
			}
		}
	}
	return at
}

// takenBackIn reports whether one of an entry's signers has had a word against a change in it.
// A change that is saved out of sight meanwhile is logged late, which docs/reference/limits.md states.
func (o *oracle) takenBackIn(e *entry, c *roster.Change) bool {
	return slices.ContainsFunc(e.voters, func(admin wire.Key) bool { return o.spokeAgainst(admin, c) })
}

func (o *oracle) spokeAgainst(admin wire.Key, c *roster.Change) bool {
	spoke := func(subject wire.Key) bool { _, ok := o.no[opinion{admin, subject}]; return ok }
	return spoke(wire.Key(c.ID())) || c.OnlyRemoves() && slices.ContainsFunc(c.Remove, spoke)
}

// passedByWithdrawal reports whether the accepted entry that passed a saved change has its quorum without any admin who voted for that change and never took it back.
// A removal is in force meanwhile, so its voters may also pass it once a quorum has rejected it.
func (o *oracle) passedByWithdrawal(e *entry, c *roster.Change) bool {
	i := slices.IndexFunc(o.chain, func(a *entry) bool { return a.Header.Slot.Compare(e.Header.Slot) > 0 })
	if i < 0 {
		return c.OnlyRemoves() && o.takenBackIn(e, c)
	}
	free := func(admin wire.Key) bool { return !slices.Contains(e.voters, admin) || o.spokeAgainst(admin, c) }
	rejecters := filter(o.w.admins, func(a *admin) bool { return o.spokeAgainst(a.key(), c) })
	overruled := c.OnlyRemoves() && len(rejecters) >= o.chain[i].Needs()
	return (overruled || len(filter(o.chain[i].voters, free)) >= o.chain[i].Needs()) && o.takenBackIn(e, c)
}
