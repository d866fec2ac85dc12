package chain

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/removal/format3"
	"qmesh/internal/core/roster"
)

// This file connects a ledger to package format3. It holds the orders that are complete by that rule, and encodes dates and qualifiers.

// Format3 returns what judges signatures that name no authority: the head's mandate, and the earlier quorums that dates keep in force.
func (l *Ledger) Format3() *format3.Rule { return l.legacy }

// completes reports whether the signatures against a key, held or among extra, are a quorum.
// It counts before it looks at them, since one admin may have signed against many thousands.
func (l *Ledger) completes(key wire.Key, extra []Signature) bool {
	count := len(extra)
	for _, id := range l.book.naming[key] {
		count += len(l.book.orders[id].Sigs)
	}
	return !l.certifies() && count >= l.legacy.LeastQuorum() && l.legacy.Holding(l.Barred(key)).Quorum(l.meantAgainst(key, extra...), key) != nil
}

// obey is enforce for keys whose orders are known to be complete.
func (l *Ledger) obey(keys []wire.Key) {
	if len(keys) == 0 {
		return
	}
	l.book.unlogged = sortedSet(slices.Concat(l.book.unlogged, keys))
	keys = slices.DeleteFunc(slices.Clone(keys), l.Barred)
	l.bar(keys)
	l.news.Urgent.Orders = append(l.news.Urgent.Orders, l.OrdersFor(keys...)...)
}

// countOrder adds the signatures in an entry's votes to the others against its keys.
func (l *Ledger) countOrder(n *Node) {
	o := orderIn(n.Removes, n.Votes)
	if quorate(&n.Header, n.judges, n.Votes) {
		fresh := l.news.Fresh.Orders // they travel with the votes
		l.addComplete(Bundle{Orders: []Order{o}})
		l.news.Fresh.Orders = fresh
	}
	if n.Header.Admins.Position > l.head.Header.Position { // they count once those admins are in office here
		return
	}
	l.countIn(n.Header.Removes, n.Removes, slices.DeleteFunc(o.Sigs, func(s Signature) bool {
		return !l.takes(n.Header.Removes, s) || l.standing(s.Admin, n.Removes) != nil
	}))
}

// renewedIn returns the signatures in a bundle that may supersede those in its votes, and so must be read first. The older ones could
// otherwise make up a quorum that the sender knows to be withdrawn. It returns none if the bundle may change who judges them.
func (l *Ledger) renewedIn(b *Bundle) (orders []Order) {
	seals := len(b.Seals) > 0 || slices.ContainsFunc(b.Records, func(r Record) bool { return r.Seal != nil })
	if len(b.Records) == 0 || seals || l.Empty() || l.certifies() || l.head.Header.Position < b.Under {
		return nil
	}
	for _, o := range b.Orders {
		o.Sigs = lists.Filter(o.Sigs, func(s Signature) bool { return s.Heard.Of(s.Admin) > 0 })
		if len(o.Sigs) > 0 {
			orders = append(orders, o)
		}
	}
	return orders
}

// addComplete takes the signatures by which some orders are a quorum by themselves, whether they stand or
// not and whatever the quotas, and reports whether there were any. addOrder names what is wrong with a bad one.
func (l *Ledger) addComplete(b Bundle) bool {
	complete := func(key wire.Key) bool { return has(l.book.unlogged, key) || l.logged(key) }
	if l.certifies() {
		return l.adoptComplete(b, complete)
	}
	keys, proof, _ := l.legacy.Follows(l.scope, b.Orders, b.qualifier(), complete)
	var named []wire.Key
	for _, o := range proof {
		id := RemovalID(o.Keys)
		o.Sigs = slices.DeleteFunc(o.Sigs, func(s Signature) bool { return l.holds(id, s) })
		if len(o.Sigs) > 0 {
			l.join(id, o)
			l.news.Fresh.Orders, named = append(l.news.Fresh.Orders, o), append(named, o.Keys...)
		}
	}
	l.obey(keys)
	l.shedSignatures(named)
	l.enforce(sortedSet(named))
	// A signature that has been passed on may have to be kept back from now on.
	l.news.Uncounted = l.news.Uncounted || slices.ContainsFunc(named, func(key wire.Key) bool { return len(l.meantAgainst(key)) < len(l.against(key, nil)) })
	return len(named)+len(keys) > 0
}

// adoptComplete makes certificates of the orders that a device which has missed the switch may have obeyed.
func (l *Ledger) adoptComplete(b Bundle, complete func(wire.Key) bool) (adopted bool) {
	then := l.judges.Unnamed
	if len(b.Orders) == 0 || !slices.Contains(l.judges.Open, then) {
		return false
	}
	var step Step
	for step = range l.steps(then.Position) { // from memory, since the disk may be failing
		break
	}
	if step.Mandate.Authority == nil {
		return false
	}
	least := b.qualifier().Floor
	keys, proof, _ := step.Mandate.Format3().Bars(l.scope, b.Orders, func(key wire.Key) bool { return complete(key) || least(key) > then.K })
	for _, key := range keys {
		if complete(key) {
			continue
		}
		if c := removal.Certify(lists.Filter(proof, func(o Order) bool { return has(o.Keys, key) }), l.judges, then); c != nil {
			l.uphold(c)
			adopted = true
		}
	}
	return adopted
}

// keepsBack reports whether some signatures must not leave this ledger. A barred key's order may need withdrawn signatures
// on a list that names other keys too. Beside those, these would be a whole quorum against another key, which any reader obeys (W2).
func (l *Ledger) keepsBack(o Order) bool {
	if l.certifies() {
		return false
	}
	revives := func(key wire.Key) bool {
		return !l.logged(key) && l.legacy.Revives(l.against(key, nil), l.meantAgainst(key), key)
	}
	ordered := func(key wire.Key) bool { return has(l.book.barred, key) }
	return len(l.words.byID) > 0 && len(l.book.barred) > 0 && !slices.ContainsFunc(o.Keys, ordered) && slices.ContainsFunc(o.Keys, revives)
}

func (l *Ledger) holds(list wire.Hash, s Signature) bool {
	return slices.ContainsFunc(l.book.orders[list].Sigs, s.Equal)
}

// needed reports whether the order against some barred key would be incomplete without an admin's
// signature on one list, or with another in its place. An outdated order needs all that it has.
func (l *Ledger) needed(id wire.Hash, admin wire.Key, instead ...Signature) bool {
	o := l.book.orders[id]
	if l.certifies() || !o.SignedBy(admin) {
		return false
	}
	barred := lists.Filter(o.Keys, func(key wire.Key) bool { return has(l.book.barred, key) })
	l.book.orders[id] = o.Without(admin).With(instead)
	defer func() { l.book.orders[id] = o }()
	return !lists.Every(barred, func(key wire.Key) bool { return l.completes(key, nil) })
}

// A date travels as a word that withdraws nothing.

// Date returns the word that dates a signature against some keys, to be signed.
func (l *Ledger) Date(keys []wire.Key) Withdrawal {
	return Withdrawal{Keys: keys, Renews: true, Position: l.head.Header.Position}
}

// IsDate reports whether the word only dates a signature.
func (w Withdrawal) IsDate() bool { return w.Renews && w.Serial == 0 }

// Idle reports whether a word is a date that decides nothing, because the admins have not changed since.
// It is in no hurry, and travels with the signature.
func (l *Ledger) Idle(w Withdrawal) bool { return w.IsDate() && w.Position >= l.head.admins.Position }

// reviewDates works out Format3.
func (l *Ledger) reviewDates() {
	dates := format3.Dates{}
	for m, w := range l.dates.last {
		if !l.Idle(w.Withdrawal) {
			dates.Add(m.subject, m.admin, w.Position)
		}
	}
	l.legacy = l.head.mandate.Format3().Dated(dates, l.formerAdmins)
}

func (l *Ledger) formerAdmins(yield func(uint64, *roster.Authority) bool) {
	l.Predecessors()(func(end uint64, m *Mandate) bool { return yield(end, m.Authority) })
}

// LaxerUntil is [format3.Rule.LaxerUntil] for the accepted log.
func (l *Ledger) LaxerUntil() (position uint64, retired bool) {
	return l.legacy.LaxerUntil(l.formerAdmins)
}

// weighDate draws the consequences of a new date.
func (l *Ledger) weighDate(w *word) {
	if !l.Idle(w.Withdrawal) {
		l.reviewDates()
		l.enforce(w.Keys)
	}
}

// DatesOf returns the dates of the signatures in some orders against a key.
func (l *Ledger) DatesOf(key wire.Key, orders []Order) (dates []Withdrawal) {
	for _, admin := range removal.SignersOf(SignaturesIn(orders)) {
		if date := l.dates.last[matter{admin, key}]; date != nil {
			dates = append(dates, date.Withdrawal)
		}
	}
	return dates
}

// An order names no position, so signatures that are short of today's quorum look complete to a device that
// knows only an earlier, smaller one. So whatever carries such signatures states Bundle.Under.

// Stating returns a bundle that is qualified and has Under set, unless its orders are complete for every key that they name.
// Those are obeyed by any device that finds them a quorum, however far behind it is.
func (l *Ledger) Stating(b Bundle) Bundle {
	if l.LeavesOpen(b.Orders) {
		b.Under = l.head.admins.Position
	}
	return l.Qualify(b)
}

// Qualify returns a bundle that is qualified by what this ledger has barred and some other keys. Even a ledger that
// knows of no smaller quorum says so, since it may have missed both a fall and the rise after it.
func (l *Ledger) Qualify(b Bundle, obeyed ...wire.Key) Bundle {
	if len(b.Orders) == 0 || l.Empty() {
		return b
	}
	also := lists.Set(obeyed)
	return b.qualified(l.legacy, func(key wire.Key) bool { return also[key] || l.Barred(key) })
}

// qualifier marks the lock that holds a [format3.Qualifier], in its target's position and its bitmap. It is no voucher set, so every release passes over it.
var qualifier = wire.Digest("obeyed/1", 0)

func qualifies(c Certificate) bool { return c.Ballot.Set == qualifier }

// qualification returns the locks that qualify a bundle.
func (b *Bundle) qualification() []Certificate { return lists.Filter(b.Locks, qualifies) }

// qualified returns a bundle whose orders tell no reader to bar a key by a former quorum, unless its sender has.
func (b Bundle) qualified(rule *format3.Rule, barred func(wire.Key) bool) Bundle {
	q, needed := rule.Qualify(b.Orders, barred)
	if !needed {
		return b
	}
	said := Certificate{Ballot: Ballot{Set: qualifier, Target: Ref{Position: uint64(q.Quorum)}}}
	for _, key := range q.Obeyed {
		said.Signers = append(said.Signers, key[:]...)
	}
	b.Locks = append(slices.DeleteFunc(slices.Clone(b.Locks), qualifies), said)
	return b
}

// qualifier is the inverse of qualified.
func (b *Bundle) qualifier() format3.Qualifier {
	i := slices.IndexFunc(b.Locks, qualifies)
	if i < 0 {
		return format3.Qualifier{}
	}
	var obeyed []wire.Key
	for list := b.Locks[i].Signers; len(list) >= len(wire.Key{}); list = list[len(wire.Key{}):] {
		obeyed = append(obeyed, wire.Key(list))
	}
	return format3.Qualifier{Quorum: int(min(b.Locks[i].Ballot.Target.Position, roster.MaxAdmins)), Obeyed: sortedSet(obeyed)}
}
