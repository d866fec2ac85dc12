package chain

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
)

// A LateWithdrawal names the admins who have withdrawn signatures with which a removal or
// a change got its quorum all the same, because the deciding admin had not heard (W2).
type LateWithdrawal struct {
	// Key is the device that is removed. If it is zero, Change is the id of another change.
	Key    wire.Key
	Change wire.Hash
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

// noteTooLate reports those of some late withdrawals in which the given admin, if any, has a part.
func (l *Ledger) noteTooLate(found []LateWithdrawal, admin ...wire.Key) {
	for _, o := range found {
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
		sigs := l.certifying(key)
		for _, o := range logged {
			if has(o.Keys, key) {
				sigs = append(sigs, o.Sigs...)
			}
		}
		sigs = Concurring(l.against(key, sigs))
		withdrew := func(admin wire.Key) bool { return l.Withdrew(admin, key) }
		willing := lists.Filter(sigs, func(s Signature) bool { return !withdrew(s.Admin) })
		if len(willing) < len(sigs) && !l.enough(willing, key) && !l.loggedInSpiteOfAWord(key) {
			found = append(found, LateWithdrawal{Key: key, Admins: lists.Filter(removal.SignersOf(sigs), withdrew)})
		}
	}
	return found
}

// enough reports whether some signatures, which count together, are a quorum against a key.
func (l *Ledger) enough(sigs []Signature, key wire.Key) bool {
	return l.legacy.Quorum(sigs, key) != nil || slices.ContainsFunc(sigs, func(s Signature) bool { return s.Named() && s.Under.K <= len(sigs) })
}

// loggedInSpiteOfAWord reports whether an admin voted to log a removal after it had said no to that. It does
// so only for an order that is complete already, so the entry's votes are not those that decided the removal.
func (l *Ledger) loggedInSpiteOfAWord(key wire.Key) bool {
	if !l.logged(key) {
		return false
	}
	for position := range l.newest(near) {
		r, _ := l.Record(position)
		afterItsWord := func(s Signature) bool {
			w := l.lastNo(s.Admin, key)
			return w != nil && (r.Entry.Header.Slot.Compare(w.Through) > 0 || s.Heard.Of(s.Admin) >= w.Serial)
		}
		if o := l.OrderIn(r); has(o.Keys, key) && slices.ContainsFunc(o.Sigs, afterItsWord) {
			return true
		}
	}
	return false
}

// LateChanges is TooLate for the changes that remove no device.
func (l *Ledger) LateChanges() []LateWithdrawal {
	var ids []wire.Hash
	for _, w := range l.words.byID {
		ids = append(ids, w.Changes...)
	}
	return l.lateAmong(ids)
}

// lateAmong looks for some changes in the held entries and the newest accepted ones.
func (l *Ledger) lateAmong(ids []wire.Hash) (found []LateWithdrawal) {
	ids = sortedSet(ids)
	nodes, found := l.Nodes(), l.lateApprovals(ids)
	if slices.ContainsFunc(ids, l.indexed) {
		for position := range l.newest(near) {
			if n := l.acceptedNode(position); n != nil && position > 0 {
				n.judges = l.mandateOf(n.Header.Admins)
				nodes = append(nodes, n)
			}
		}
	}
	for _, n := range nodes {
		for _, late := range l.lateIn(n, ids) {
			if !slices.ContainsFunc(found, func(other LateWithdrawal) bool { return other.Change == late.Change }) {
				found = append(found, late)
			}
		}
	}
	return found
}

// lateIn returns those of some changes, which are in order, that an entry's quorum holds only thanks to withdrawn votes.
func (l *Ledger) lateIn(n *Node, ids []wire.Hash) (found []LateWithdrawal) {
	for i, id := range n.IDs {
		if !has(ids, id) || len(n.Changes[i].Remove) > 0 || n.Header.Reseat || n.judges == nil {
			continue
		}
		var withdrew []wire.Key
		votes := counted(&n.Header, n.Votes)
		for _, v := range votes {
			if l.objects(v.Admin, &n.Changes[i], id, n.Header.Slot) {
				withdrew = append(withdrew, v.Admin)
			}
		}
		cancels := func(c roster.Change) bool { return c.Cancels == id }
		if len(votes)-len(withdrew) < n.Needs() && n.Quorate() && !slices.ContainsFunc(n.Changes, cancels) {
			found = append(found, LateWithdrawal{Change: id, Admins: withdrew})
		}
	}
	return found
}
