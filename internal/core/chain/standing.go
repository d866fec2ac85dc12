package chain

import (
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// This file says what a ledger does with the withdrawals that it holds. What is signed decides whether
// a quorum stands (see Heard). Beyond that, a ledger makes up no quorum itself with a signature
// that it knows to be withdrawn, though an admin who had not heard would have let it (W3).

// Rejects reports whether an admin's last word is against a change, given with its id,
// or against a removal in it that no quorum has ordered.
func (l *Ledger) Rejects(admin wire.Key, c *roster.Change, id wire.Hash) bool {
	return l.objects(admin, c, id, Slot{})
}

// objects is Rejects, for a word that was given after any vote in a slot.
func (l *Ledger) objects(admin wire.Key, c *roster.Change, id wire.Hash, slot Slot) bool {
	covers := func(w *word) bool { return w != nil && slot.Compare(w.Through) <= 0 }
	return covers(l.lastNo(admin, id)) ||
		slices.ContainsFunc(c.Remove, func(key wire.Key) bool { return covers(l.lastNo(admin, key)) && !l.Barred(key) })
}

// settled reports whether a change is past withdrawing, because a saved entry holds it.
func (l *Ledger) settled(change wire.Hash) bool {
	return slices.ContainsFunc(l.nodes, func(n *Node) bool { return n.Saved && !n.Void && slices.Contains(n.IDs, change) })
}

// TookBack reports whether an admin has withdrawn its vote on an entry. A reseat is called off by its own rules.
func (l *Ledger) TookBack(n *Node, admin wire.Key) bool {
	for i := 0; i < len(n.IDs) && len(l.words.byID) > 0 && !n.Header.Reseat; i++ {
		if l.objects(admin, &n.Changes[i], n.IDs[i], n.Header.Slot) && !l.settled(n.IDs[i]) {
			return true
		}
	}
	rejected := func(pardon wire.Hash) bool { return l.objects(admin, &roster.Change{}, pardon, n.Header.Slot) }
	return !n.Saved && !n.Header.Reseat && slices.ContainsFunc(l.Pardons(n), rejected)
}

// meant returns those of some votes on an entry that are not withdrawn.
func (l *Ledger) meant(n *Node, votes []Vote) []Vote {
	return lists.Filter(votes, func(v Vote) bool { return !l.TookBack(n, v.Admin) })
}

// markWithdrawn sets Node.Withdrawn.
func (l *Ledger) markWithdrawn(nodes ...*Node) {
	for _, n := range nodes {
		backers := l.servingFirst(n, l.meant(n, n.Votes))
		if len(backers) < len(n.Votes) && !quorate(&n.Header, n.judges, backers) && n.Quorate() {
			backers = counted(&n.Header, n.Votes)
		}
		n.Withdrawn = nil
		for i := 0; i < len(n.Votes) && len(backers) < len(n.Votes); i++ {
			if admin := n.Votes[i].Admin; !voted(backers, admin) {
				n.Withdrawn = append(n.Withdrawn, admin)
			}
		}
	}
}

// servingFirst returns some votes on an entry that count together. Short of a quorum, a retired admin's never takes the place of a
// serving admin's. No device takes a retired admin's withdrawal, so one that came later cannot tell which of the two is still meant.
func (l *Ledger) servingFirst(n *Node, votes []Vote) []Vote {
	most := counted(&n.Header, votes)
	if len(most) == len(votes) || quorate(&n.Header, n.judges, most) {
		return most
	}
	serves := func(v Vote) bool { return l.head.mandate.isAdmin(v.Admin) }
	kept := counted(&n.Header, lists.Filter(votes, serves))
	for _, v := range votes {
		if with := append(slices.Clip(kept), v); !serves(v) && len(counted(&n.Header, with)) == len(with) {
			kept = with
		}
	}
	return kept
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

// keepVotes returns those of some fresh votes that n is to take, given all that arrived with them. If withdrawn votes would make
// up its quorum, it leaves out just enough of them, held or fresh. To the protocol those were lost on the way.
// The others stay, as evidence and for A3. If no fresh vote is left, it changes nothing.
func (l *Ledger) keepVotes(n *Node, arrived, fresh []Vote) []Vote {
	enough := func(votes []Vote) bool { return quorate(&n.Header, n.judges, votes) }
	kept := merged(n.Votes, fresh)
	if len(l.words.byID) == 0 || !enough(kept) || enough(n.Votes) {
		return fresh
	}
	// What arrived stands if it is a quorum by itself (W2). An admin's other vote, held here, is no part of it.
	whole := lists.Filter(kept, func(v Vote) bool {
		came := voteOf(arrived, v.Admin)
		return came != nil && slices.Equal(came.Heard, v.Heard)
	})
	if enough(whole) || enough(l.meant(n, kept)) {
		return fresh
	}
	for i := len(kept) - 1; enough(kept); i-- {
		if l.TookBack(n, kept[i].Admin) {
			kept = slices.Delete(kept, i, i+1)
		}
	}
	l.examineHeld(n, fresh)
	stays := func(v Vote) bool { return voted(kept, v.Admin) }
	if fresh = lists.Filter(fresh, stays); len(fresh) > 0 {
		n.Votes, l.news.Uncounted = lists.Filter(n.Votes, stays), true
	}
	return fresh
}

// passOnVotes adds to the news some votes that a held entry is about to count. It takes out those that
// have given way to them, since the two together could be the very quorum that this ledger did not make up.
func (l *Ledger) passOnVotes(n *Node, fresh []Vote) {
	l.news.Uncounted = l.news.Uncounted || slices.ContainsFunc(fresh, func(v Vote) bool { return n.Voted(v.Admin) })
	stays := func(v Vote) bool { return v.Entry != n.Hash || n.Voted(v.Admin) && !voted(fresh, v.Admin) }
	out := &l.news.Fresh
	out.Votes = slices.DeleteFunc(out.Votes, func(v Vote) bool { return !stays(v) })
	if i := slices.IndexFunc(out.Records, func(r Record) bool { return !lists.Every(r.Votes, stays) }); i >= 0 {
		out.Records[i].Votes = merged(lists.Filter(out.Records[i].Votes, stays), fresh)
	} else {
		out.Votes = append(out.Votes, fresh...)
	}
}

// standing says why an admin's signature on an order is not added to the others, or returns nil if it is.
// A signature cannot be split, so a word against any of its keys takes back all of it.
func (l *Ledger) standing(admin wire.Key, keys []wire.Key) error {
	switch {
	case !slices.ContainsFunc(keys, func(key wire.Key) bool { return l.legacy.Adds(admin, key) && !l.logged(key) }):
		return fmt.Errorf("%w: %s cannot sign a removal order", ErrNotAdmin, admin.Short())
	case l.Disqualified(admin):
		return fmt.Errorf("%w: %s has signed twice, which takes back its signature on a removal order", ErrWithdrawn, admin.Short())
	case l.tookBack(admin, keys):
		return fmt.Errorf("%w: %s has taken back its signature on a removal order", ErrWithdrawn, admin.Short())
	}
	return nil
}

func (l *Ledger) tookBack(admin wire.Key, keys []wire.Key) bool {
	return len(l.words.byID) > 0 && slices.ContainsFunc(keys, func(key wire.Key) bool { return l.Withdrew(admin, key) && !l.Barred(key) })
}

// shedSignatures drops from the orders that name some keys the signatures that no longer
// stand, apart from those without which the order against a barred key would be incomplete.
func (l *Ledger) shedSignatures(keys []wire.Key) {
	naming := map[wire.Hash]bool{}
	for _, key := range keys {
		for _, id := range l.book.naming[key] {
			naming[id] = true
		}
	}
	for _, id := range sortedKeys(naming) {
		held := l.book.orders[id]
		for _, s := range held.Sigs {
			if l.standing(s.Admin, held.Keys) != nil && !l.needed(id, s.Admin) {
				l.book.orders[id] = l.book.orders[id].Without(s.Admin)
			}
		}
		if o := l.book.orders[id]; len(o.Sigs) < len(held.Sigs) {
			l.store(id, o)
		}
	}
}

// meantAgainst is against, less the signatures that are withdrawn while the key is not barred.
func (l *Ledger) meantAgainst(key wire.Key, extra ...Signature) []Signature {
	return slices.DeleteFunc(l.against(key, extra), func(s Signature) bool { return l.Withdrew(s.Admin, key) && !l.Barred(key) })
}

// CompletedUnder returns the keys that are not barred, and that the signatures held would bar under other admins or another quorum.
func (l *Ledger) CompletedUnder(a *roster.Authority) (keys []wire.Key) {
	serves := func(s Signature) bool { return a.IsAdmin(s.Admin) }
	for _, key := range sortedKeys(l.book.naming) {
		if !l.Barred(key) && len(Concurring(lists.Filter(l.meantAgainst(key), serves))) >= a.K {
			keys = append(keys, key)
		}
	}
	return keys
}
