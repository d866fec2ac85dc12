package chain

import (
	"fmt"
	"slices"

	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// This file says what withdrawals do to votes and to signatures on orders.
//
// A ledger never makes up a quorum with a signature that it knows to be withdrawn. A quorum
// that arrives whole stands all the same, since another device may have acted on it. To keep
// the two apart, a ledger never holds a quorum that it has not obeyed. So nothing that
// it passes on or stores can be taken for one.

// Rejects reports whether an admin's last word is against a change, given with its id,
// or against a removal in it that no quorum has ordered.
func (l *Ledger) Rejects(admin wire.Key, c *roster.Change, id wire.Hash) bool {
	return l.objects(admin, c, id, Slot{})
}

// objects is Rejects, for a word that was given after any vote in a slot.
func (l *Ledger) objects(admin wire.Key, c *roster.Change, id wire.Hash, slot Slot) bool {
	covers := func(w *word) bool { return w != nil && slot.Compare(w.Through) <= 0 }
	return covers(l.against(admin, id)) ||
		slices.ContainsFunc(c.Remove, func(key wire.Key) bool { return covers(l.against(admin, key)) && !l.Barred(key) })
}

// withdrawnVote reports whether an admin has taken back its vote on an entry. A change
// that is saved is past that, and a reseat is called off by its own rules.
func (l *Ledger) withdrawnVote(n *Node, admin wire.Key) bool {
	for i, id := range n.IDs {
		holds := func(other *Node) bool { return other.Saved && !other.Void && slices.Contains(other.IDs, id) }
		if !n.Header.Reseat && l.objects(admin, &n.Changes[i], id, n.Header.Slot) && !slices.ContainsFunc(l.nodes, holds) {
			return true
		}
	}
	return false
}

// markWithdrawn sets Node.Withdrawn.
func (l *Ledger) markWithdrawn(nodes ...*Node) {
	for _, n := range nodes {
		n.Withdrawn = nil
		if len(l.words.byID) == 0 || n.Saved {
			continue
		}
		for _, v := range n.Votes {
			if l.withdrawnVote(n, v.Admin) {
				n.Withdrawn = append(n.Withdrawn, v.Admin)
			}
		}
	}
}

// Backers returns the admins whose votes on the entry count.
func (n *Node) Backers() (admins []wire.Key) {
	for _, v := range n.Votes {
		if !has(n.Withdrawn, v.Admin) {
			admins = append(admins, v.Admin)
		}
	}
	return admins
}

// shedVotes returns the votes to keep on n, of those held and some fresh ones that arrived with
// others. If withdrawn votes would make up its quorum, it leaves out just enough of them. To the
// protocol those were lost on the way. Only a quorum on a saved parent can have been acted on elsewhere.
func (l *Ledger) shedVotes(n *Node, arrived, fresh []Vote) []Vote {
	all := slices.SortedFunc(slices.Values(slices.Concat(n.Votes, fresh)), func(a, b Vote) int { return a.Admin.Compare(b.Admin) })
	enough := func(votes []Vote) bool { return quorate(&n.Header, n.judges, votes) }
	if len(l.words.byID) == 0 || n.Saved || !enough(all) {
		return all
	}
	withdrawn := func(v Vote) bool { return l.withdrawnVote(n, v.Admin) }
	whole := slices.DeleteFunc(slices.Clone(all), func(v Vote) bool { return !voted(arrived, v.Admin) })
	if enough(whole) && l.parentSaved(n) || enough(slices.DeleteFunc(slices.Clone(all), withdrawn)) {
		return all
	}
	for i := len(all) - 1; enough(all); i-- {
		if withdrawn(all[i]) {
			all = slices.Delete(all, i, i+1)
		}
	}
	return all
}

// keepVotes sheds votes, held or fresh, and returns the fresh ones that are left. If none is, it changes nothing.
func (l *Ledger) keepVotes(n *Node, arrived, fresh []Vote) []Vote {
	kept := l.shedVotes(n, arrived, fresh)
	if len(kept) == len(n.Votes)+len(fresh) {
		return fresh
	}
	l.examineHeld(n, fresh)
	shed := func(v Vote) bool { return !voted(kept, v.Admin) }
	if fresh = slices.DeleteFunc(slices.Clone(fresh), shed); len(fresh) > 0 {
		n.Votes, l.news.Uncounted = slices.DeleteFunc(slices.Clone(n.Votes), shed), true
	}
	return fresh
}

// shedHeldVotes takes a quorum away from each entry that waits for its parent, if it rests on withdrawn votes.
func (l *Ledger) shedHeldVotes() {
	for _, n := range l.nodes {
		if kept := l.shedVotes(n, nil, nil); len(kept) < len(n.Votes) {
			n.Votes = kept
			l.disk.put(nodeKey(n.Hash), wire.Encode(n.Record()))
		}
	}
}

// standing says why an admin's signature on an order is not added to the others, or returns nil if it is.
// A signature cannot be split, so a word against any of its keys takes back all of it.
func (l *Ledger) standing(admin wire.Key, keys []wire.Key) error {
	switch {
	case !slices.ContainsFunc(keys, func(key wire.Key) bool { return l.head.mandate.adds(admin, key) && !l.logged(key) }):
		return fmt.Errorf("%w: %s cannot sign a removal order", ErrNotAdmin, admin.Short())
	case len(l.words.byID) > 0 && slices.ContainsFunc(keys, func(key wire.Key) bool { return l.Withdrew(admin, key) && !l.Barred(key) }):
		return fmt.Errorf("%w: %s has taken back its signature on a removal order", ErrWithdrawn, admin.Short())
	}
	return nil
}

// allStand reports whether every signature that can be part of an order is also added to the others.
func (l *Ledger) allStand() bool { return len(l.words.byID)+len(l.head.mandate.Outgoing) == 0 }

// addComplete takes the signatures by which some orders are a quorum by themselves, whether they stand or
// not and whatever the quotas, and reports whether there were any. addOrder names what is wrong with a bad one.
func (l *Ledger) addComplete(orders []Order) bool {
	if len(orders) == 0 || len(orders) == 1 && l.allStand() {
		return false
	}
	keys, proof, _ := l.head.mandate.Bars(l.scope, orders, func(key wire.Key) bool { return has(l.book.unlogged, key) || l.logged(key) })
	var named []wire.Key
	for _, o := range proof {
		id := RemovalID(o.Keys)
		if o.Sigs = slices.DeleteFunc(o.Sigs, func(s Signature) bool { return l.book.orders[id].SignedBy(s.Admin) }); len(o.Sigs) > 0 {
			l.join(id, o)
			l.news.Fresh.Orders, named = append(l.news.Fresh.Orders, o), append(named, o.Keys...)
		}
	}
	l.enforce(keys)
	l.shedSignatures(named)
	l.enforce(sortedSet(named))
	return len(named) > 0
}

// shedSignatures drops from the orders that name some keys the signatures that no longer
// stand, apart from those without which the order against a barred key would be incomplete.
func (l *Ledger) shedSignatures(keys []wire.Key) {
	if l.allStand() {
		return
	}
	naming := map[wire.Hash]bool{}
	for _, key := range keys {
		for _, id := range l.book.naming[key] {
			naming[id] = true
		}
	}
	for _, id := range sortedKeys(naming) {
		held := l.book.orders[id]
		for _, s := range held.Sigs {
			if l.standing(s.Admin, held.Keys) != nil {
				l.dropUnlessNeeded(id, s)
			}
		}
		if o := l.book.orders[id]; len(o.Sigs) < len(held.Sigs) {
			l.store(id, o)
		}
	}
}

func (l *Ledger) dropUnlessNeeded(id wire.Hash, s Signature) {
	o := l.book.orders[id]
	incomplete := func(key wire.Key) bool { return !l.completes(key, nil) }
	proven := slices.DeleteFunc(slices.Clone(o.Keys), func(key wire.Key) bool { return !has(l.book.barred, key) || incomplete(key) })
	l.book.orders[id] = Order{Keys: o.Keys, Sigs: slices.DeleteFunc(slices.Clone(o.Sigs), func(other Signature) bool { return other == s })}
	if slices.ContainsFunc(proven, incomplete) {
		l.book.orders[id] = o
	}
}

// A LateWithdrawal names the admins who have withdrawn signatures with which a removal was completed all the same.
type LateWithdrawal struct {
	Key    wire.Key
	Admins []wire.Key
}

// TooLate returns such removals: those that wait to be logged, and those in the newest accepted entries.
func (l *Ledger) TooLate() []LateWithdrawal {
	var keys []wire.Key
	for _, w := range l.words.byID {
		keys = append(keys, w.Keys...)
	}
	return l.tooLate(sortedSet(keys))
}

// noteTooLate reports the late withdrawals for some keys, in which the given admin, if any, has a part.
func (l *Ledger) noteTooLate(keys []wire.Key, admin ...wire.Key) {
	for _, o := range l.tooLate(keys) {
		if len(admin) == 0 || has(o.Admins, admin[0]) {
			l.news.TooLate = append(l.news.TooLate, o)
		}
	}
}

func (l *Ledger) tooLate(keys []wire.Key) (found []LateWithdrawal) {
	if len(l.words.byID) == 0 {
		return nil
	}
	var logged []Order
	for _, key := range keys {
		if !l.Barred(key) || len(l.WithdrawalsFor(key)) == 0 {
			continue
		}
		if logged == nil && l.logged(key) {
			logged = append(l.LoggedOrders(l.head.Header.Position-min(l.head.Header.Position, near)), Order{})
		}
		var sigs []Signature
		for _, o := range logged {
			if has(o.Keys, key) {
				sigs = append(sigs, o.Sigs...)
			}
		}
		signers := l.signers(key, sigs)
		withdrew := func(admin wire.Key) bool { return l.Withdrew(admin, key) }
		willing := slices.DeleteFunc(slices.Clone(signers), withdrew)
		if len(willing) < len(signers) && !l.head.mandate.removes(willing, key) {
			found = append(found, LateWithdrawal{Key: key, Admins: slices.DeleteFunc(signers, func(a wire.Key) bool { return !withdrew(a) })})
		}
	}
	return found
}

// CompletedUnder returns the keys that are not barred, and that the signatures held would bar under other admins or another quorum.
func (l *Ledger) CompletedUnder(a *roster.Authority) (keys []wire.Key) {
	for _, key := range sortedKeys(l.book.naming) {
		if !l.Barred(key) && countFunc(l.signers(key, nil), a.IsAdmin) >= a.K {
			keys = append(keys, key)
		}
	}
	return keys
}
