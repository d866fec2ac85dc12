package sim

import (
	"cmp"
	"maps"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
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

// vouch has an admin ask the others, who answer truly, about some changes. It gives the word on each that nobody
// has completed. It approves the rest again, since the device that saved one may never be heard from.
func (a *admin) vouch(s *signer.Session, items []signer.Item) {
	for _, item := range items {
		if a.w.oracle.wasSaved(item.Hash()) {
			a.w.say("%s learns that %.4s was saved", a.name, item.ID)
			a.w.seen["rejected changes that proved to be saved"]++
			a.w.plans.provedSaved = append(a.w.plans.provedSaved, item.Hash())
			a.accept(s, item)
		} else {
			a.w.say("%s says that %.4s was never saved", a.name, item.ID)
			a.w.seen["words that a change was never saved"]++
			s.NeverSaved(item)
		}
	}
}

// callRoll clears the doubts that a whole roll call would, even in the storm. It leaves out what the limits name:
// a disk that goes back, a device that lies, and a quorum that is signed and on no device.
func (a *admin) callRoll(s *signer.Session, at *node) {
	w := a.w
	if w.OldDisks || w.Restores || w.Liars > 0 || w.plans.disaster {
		return
	}
	for _, doubt := range filter(s.Doubts(), s.RollCallSettles) {
		c, id := doubt.Item.Change(), doubt.Item.Hash()
		aware := func(n *node) bool {
			return n.usable() && n.view.Head == at.view.Head && n.ledger().Rejects(a.key(), &c, id)
		}
		signed := func(e *entry) bool { return slices.Contains(e.IDs, id) && len(e.voters) >= e.Needs() }
		holders := filter(w.nodes, func(n *node) bool { return n.view == nil || n.view.Head != wire.Hash{} })
		if lists.Every(holders, aware) && !slices.ContainsFunc(w.oracle.order, signed) {
			w.say("%s's roll call clears %.4s", a.name, doubt.ID)
			w.seen["roll calls that cleared a change"]++
			s.Clear(doubt)
		}
	}
}

// relent approves the rejected changes that a voter has told the others were saved.
func (a *admin) relent(s *signer.Session) {
	a.accept(s, filter(s.Survey().Abandoned, func(item signer.Item) bool { return slices.Contains(a.w.plans.provedSaved, item.Hash()) })...)
}

// wasSaved reports whether any of some changes has been saved.
func (o *oracle) wasSaved(ids ...wire.Hash) bool {
	return slices.ContainsFunc(o.order, func(e *entry) bool { return e.saved && len(lists.Among(e.IDs, ids)) > 0 })
}

// takenBackIn reports whether one of an entry's signers has had a word against a change in it.
func (o *oracle) takenBackIn(e *entry, c *roster.Change) bool {
	return slices.ContainsFunc(e.voters, func(admin wire.Key) bool { return o.spokeAgainst(admin, c) })
}

func (o *oracle) spokeAgainst(admin wire.Key, c *roster.Change) bool {
	spoke := func(subject wire.Key) bool { _, ok := o.no[opinion{admin, subject}]; return ok }
	return spoke(wire.Key(c.ID())) || c.OnlyRemoves() && slices.ContainsFunc(c.Remove, spoke)
}

// passedByWithdrawal reports whether the accepted entry that passed a saved removal has its quorum without any admin who voted for that and never took it back.
// A removal is in force meanwhile, so its voters may also pass it once a quorum has rejected it. No other change has this excuse.
func (o *oracle) passedByWithdrawal(e *entry, c *roster.Change) bool {
	if !c.OnlyRemoves() {
		return false
	}
	i := slices.IndexFunc(o.chain, func(a *entry) bool { return a.Header.Slot.Compare(e.Header.Slot) > 0 })
	if i < 0 {
		return o.takenBackIn(e, c)
	}
	free := func(admin wire.Key) bool { return !slices.Contains(e.voters, admin) || o.spokeAgainst(admin, c) }
	rejecters := filter(o.w.admins, func(a *admin) bool { return o.spokeAgainst(a.key(), c) })
	overruled := len(rejecters) >= o.chain[i].Needs()
	return (overruled || len(filter(o.chain[i].voters, free)) >= o.chain[i].Needs()) && o.takenBackIn(e, c)
}
