package chain

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
)

// A Removal is where the removal of one key stands before it is logged.
type Removal struct {
	Key wire.Key
	// Signers holds the admins whose signatures count, in order.
	Signers []wire.Key
	// Needs is how many it takes: the present quorum, or a larger one that most of them know of.
	Needs int
	// Complete means that they are a quorum.
	Complete bool
	// Outdated means that the key is barred here by an order that no longer
	// counts elsewhere, because the admins have changed.
	Outdated bool
}

// orderBook holds the signatures on removals that are not logged yet. Its
// slices are replaced and never changed, so a shallow copy is independent.
type orderBook struct {
	orders map[wire.Hash]Order      // by RemovalID; Sigs in order of admin key
	naming map[wire.Key][]wire.Hash // the orders that name each unlogged key
	barred []wire.Key               // in order
	// unlogged holds those of barred whose orders are complete at this head, in order.
	unlogged []wire.Key
	// certified holds the best certificate against each of barred that has one.
	certified map[wire.Key]*heldCertificate
	// changed means that who is suspended must be worked out again.
	changed bool
}

func newOrderBook() orderBook {
	return orderBook{orders: map[wire.Hash]Order{}, naming: map[wire.Key][]wire.Hash{}, certified: map[wire.Key]*heldCertificate{}, changed: true}
}

func (b orderBook) clone() orderBook {
	b.orders, b.naming, b.certified = maps.Clone(b.orders), maps.Clone(b.naming), maps.Clone(b.certified)
	return b
}

// Barred reports whether key has been removed, by an order or in the log.
func (l *Ledger) Barred(key wire.Key) bool { return has(l.book.barred, key) || l.logged(key) }

func (l *Ledger) logged(key wire.Key) bool {
	_, removed := l.Roster().Removed(key)
	return removed
}

// LeavesOpen reports whether some orders name a key that is not barred.
func (l *Ledger) LeavesOpen(orders []Order) bool {
	return slices.ContainsFunc(orders, func(o Order) bool { return !lists.Every(o.Keys, l.Barred) })
}

// BarredKeys returns the barred keys that the accepted log has yet to remove,
// in order. The ledger never changes the slice, and the caller must not.
func (l *Ledger) BarredKeys() []wire.Key { return l.book.barred }

// Unlogged returns those of BarredKeys whose orders any device at this head
// would obey. The caller must not change the slice.
func (l *Ledger) Unlogged() []wire.Key { return slices.Clip(l.book.unlogged) }

// Outdated returns the keys that are barred here by nothing that another device at this head would obey, in order.
func (l *Ledger) Outdated() []wire.Key {
	if l.Empty() || len(l.book.barred) == len(l.book.unlogged) {
		return nil
	}
	if target, _ := l.Progress(); target > 0 { // a checkpoint bars keys before all of it has come
		return nil
	}
	return lists.Filter(lists.Without(l.book.barred, l.book.unlogged), func(key wire.Key) bool {
		return !slices.ContainsFunc(l.nodes, func(n *Node) bool { return n.Saved && has(n.Removes, key) })
	})
}

// Undecided reports whether there are signatures against a key that are too few to remove it.
func (l *Ledger) Undecided() bool {
	for key := range l.book.naming {
		if !has(l.book.unlogged, key) {
			return true
		}
	}
	return false
}

// Orders returns every signature that counts towards an unlogged removal, and may be passed on.
func (l *Ledger) Orders() (orders []Order) {
	for _, id := range sortedKeys(l.book.orders) {
		orders = append(orders, l.book.orders[id])
	}
	return slices.DeleteFunc(orders, l.keepsBack)
}

// Removals returns every unlogged key that is barred or has a signature against it, in order.
func (l *Ledger) Removals() (removals []Removal) {
	for _, key := range sortedSet(slices.AppendSeq(slices.Clone(l.book.barred), maps.Keys(l.book.naming))) {
		if r, waits := l.Removal(key); waits {
			removals = append(removals, r)
		}
	}
	return removals
}

// Removal is Removals for one key.
func (l *Ledger) Removal(key wire.Key) (r Removal, waits bool) {
	r = Removal{Key: key, Signers: removal.SignersOf(append(l.concurringAgainst(key), l.certifying(key)...)), Complete: has(l.book.unlogged, key)}
	r.Needs = l.quorumFor(key)
	r.Outdated = !r.Complete && has(l.book.barred, key)
	return r, r.Outdated || len(r.Signers) > 0
}

// against returns the signatures, held or among extra, whose admins may sign against a key.
func (l *Ledger) against(key wire.Key, extra []Signature) []Signature {
	sigs := slices.Clone(extra)
	for _, id := range l.book.naming[key] {
		sigs = append(sigs, l.book.orders[id].Sigs...)
	}
	return slices.DeleteFunc(sigs, func(s Signature) bool { return !l.legacy.MayRemove(s.Admin, key) })
}

// addOrder is the hot path of a removal. It refuses a repeat before any
// signature is checked, and checks all new ones in one batch.
func (l *Ledger) addOrder(o Order) error {
	if err := o.CheckShape(); err != nil {
		return err
	}
	if !slices.ContainsFunc(o.Keys, func(key wire.Key) bool { return !l.logged(key) }) {
		return wire.ErrReplayed
	}
	id := RemovalID(o.Keys)
	refusal := error(wire.ErrReplayed)
	unsettled := slices.ContainsFunc(o.Keys, func(key wire.Key) bool { return !has(l.book.unlogged, key) && !l.logged(key) })
	var fresh []Signature
	for i, s := range o.Sigs {
		switch {
		case Order{Sigs: o.Sigs[:i]}.SignedBy(s.Admin):
			return fmt.Errorf("%w: %s is counted twice on a removal order", wire.ErrDuplicateSigner, s.Admin.Short())
		case !l.takes(id, s):
		case l.standing(s.Admin, o.Keys) == nil:
			fresh = append(fresh, s)
		case unsettled: // the others may be a quorum without this one
			refusal = l.standing(s.Admin, o.Keys)
		}
	}
	if len(fresh) == 0 {
		return refusal
	}
	if err := removal.VerifySignatures(l.scope, id, fresh); err != nil {
		return err
	}
	if fresh = l.countIn(id, o.Keys, fresh); len(fresh) == 0 {
		return fmt.Errorf("%w: an admin has signed over %d removals that still wait", ErrQuota, MaxOrders)
	}
	if l.keepsBack(o) {
		l.news.Kept++
	} else {
		l.news.Fresh.Orders = append(l.news.Fresh.Orders, Order{Keys: o.Keys, Sigs: fresh})
	}
	return nil
}

// takes reports whether a signature is new to a list. It may supersede
// its admin's, unless that is part of a quorum in which it would not fit.
func (l *Ledger) takes(id wire.Hash, s Signature) bool {
	stays := func(held Signature) bool { return held.Admin == s.Admin && !s.Supersedes(held) }
	return !slices.ContainsFunc(l.book.orders[id].Sigs, stays) && !l.needed(id, s.Admin, s)
}

// countVotes counts the order signatures that came with the votes on some entries.
func (l *Ledger) countVotes(nodes ...*Node) {
	for _, n := range nodes {
		if len(n.Removes) == 0 {
			continue
		}
		if n.Header.Format >= CertificateFormat && (l.certifies() || n.Header.Removes != RemovalID(n.Removes)) {
			l.certifyVotes(n)
		} else if !l.lapsedAtTheSwitch(n) {
			l.countOrder(n)
		}
	}
}

// countIn takes new, verified signatures, and returns those that were within quota.
func (l *Ledger) countIn(id wire.Hash, keys []wire.Key, sigs []Signature) []Signature {
	if len(sigs) == 0 {
		return nil
	}
	overQuota := func(s Signature) bool { return l.overQuota(s.Admin, len(keys)) }
	decides := func(key wire.Key) bool {
		return !l.Barred(key) && (l.completes(key, sigs) || l.makeCertificate(key, Order{Keys: keys, Sigs: sigs}) != nil)
	}
	if slices.ContainsFunc(sigs, overQuota) && !slices.ContainsFunc(keys, decides) {
		if sigs = slices.DeleteFunc(sigs, overQuota); len(sigs) == 0 {
			return nil
		}
	}
	l.join(id, Order{Keys: keys, Sigs: sigs})
	l.shedSignatures(keys) // one that was kept for a barred key may be needed no longer
	l.enforce(keys)
	return sigs
}

// join adds new, verified signatures to those held on the same keys.
func (l *Ledger) join(id wire.Hash, o Order) {
	l.store(id, Order{Keys: o.Keys, Sigs: l.book.orders[id].Sigs}.With(o.Sigs))
}

// store files an order and writes it down, or forgets it if it has no signature left.
func (l *Ledger) store(id wire.Hash, o Order) {
	l.book.changed = true
	if len(o.Sigs) > 0 {
		l.file(id, o)
		l.disk.put(orderKey(id), wire.Encode(o))
		return
	}
	for _, key := range o.Keys {
		if ids := slices.DeleteFunc(slices.Clone(l.book.naming[key]), func(other wire.Hash) bool { return other == id }); len(ids) > 0 {
			l.book.naming[key] = ids
		} else {
			delete(l.book.naming, key)
		}
	}
	delete(l.book.orders, id)
	l.disk.delete(orderKey(id))
}

func (l *Ledger) overQuota(admin wire.Key, keys int) bool {
	orders := 1
	for _, o := range l.book.orders {
		if o.SignedBy(admin) {
			orders, keys = orders+1, keys+len(o.Keys)
		}
	}
	return orders > MaxOrders || keys > MaxOrderKeys
}

func (l *Ledger) file(id wire.Hash, o Order) {
	if _, held := l.book.orders[id]; !held {
		for _, key := range o.Keys {
			if !l.logged(key) {
				l.book.naming[key] = append(slices.Clip(l.book.naming[key]), id)
			}
		}
	}
	l.book.orders[id] = o
}

// enforce bars those of some keys whose orders are complete, and queues the orders to pass on.
func (l *Ledger) enforce(keys []wire.Key) {
	l.obey(slices.DeleteFunc(slices.Clone(keys), func(key wire.Key) bool {
		waits := l.passing() && !l.Barred(key)
		return waits || has(l.book.unlogged, key) || !l.completes(key, nil)
	}))
	l.certify(keys)
}

// OrdersFor returns few and short held orders that together show what is signed against some keys.
func (l *Ledger) OrdersFor(keys ...wire.Key) (orders []Order) {
	chosen := map[wire.Hash]struct{}{}
	for _, key := range keys {
		ids := slices.Clone(l.book.naming[key])
		lists.SortStable(ids, func(a, b wire.Hash) int {
			x, y := l.book.orders[a], l.book.orders[b]
			return cmp.Or(cmp.Compare(len(x.Keys)*len(y.Sigs), len(y.Keys)*len(x.Sigs)), a.Compare(b))
		})
		var sigs []Signature
		for _, id := range ids {
			sigs = append(sigs, l.book.orders[id].Sigs...)
		}
		judge := l.legacy.Showing(sigs, key, l.Barred(key))
		shown := judge.Quorum(sigs, key)
		if shown == nil {
			shown = Concurring(lists.Filter(sigs, func(s Signature) bool { return l.legacy.MayRemove(s.Admin, key) }))
		}
		var taken []Signature
		for _, id := range ids {
			for _, s := range l.book.orders[id].Sigs {
				if slices.ContainsFunc(shown, s.Equal) {
					taken, chosen[id] = append(taken, s), struct{}{}
				}
			}
			if len(taken) == len(shown) || judge.Quorum(taken, key) != nil {
				break
			}
		}
	}
	for _, id := range sortedKeys(chosen) {
		orders = append(orders, l.book.orders[id])
	}
	return slices.DeleteFunc(orders, l.keepsBack)
}

// Bar shuts out keys whose orders the caller has seen complete. They stay barred even
// if those orders were lost with the power, or the admins have changed since.
func (l *Ledger) Bar(keys []wire.Key) News {
	l.bar(keys)
	return l.takeNews()
}

// bar shuts keys out for good.
func (l *Ledger) bar(keys []wire.Key) {
	keys = slices.DeleteFunc(slices.Clone(keys), l.Barred)
	if len(keys) == 0 {
		return
	}
	l.book.barred, l.book.changed = sortedSet(slices.Concat(l.book.barred, keys)), true
	l.news.Barred = append(l.news.Barred, keys...)
	for _, key := range keys {
		l.disk.put(barKey(key), key[:])
	}
}

// reviewOrders brings the book up to date with a new accepted head.
func (l *Ledger) reviewOrders() {
	old := l.book
	l.book = newOrderBook()
	for _, key := range old.barred {
		if l.logged(key) {
			l.disk.delete(barKey(key))
		} else {
			l.book.barred = append(l.book.barred, key)
		}
	}
	for _, id := range sortedKeys(old.orders) {
		if o := old.orders[id]; lists.Every(o.Keys, l.logged) {
			l.disk.delete(orderKey(id))
		} else {
			l.file(id, o)
		}
	}
	l.refileCertificates(old.certified)
	l.certify(l.book.barred) // an order of format 3 becomes a certificate at the switch
	l.shedSignatures(sortedKeys(l.book.naming))
	// Votes by incoming admins start to count, and a lower quorum may complete an order.
	l.enforce(sortedKeys(l.book.naming))
	l.countVotes(l.nodes...)
}
