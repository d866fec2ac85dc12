package chain

import "qmesh/internal/wire"

// orderIn returns the order that the votes on an entry which removes keys add up to.
func orderIn(keys []wire.Key, votes []Vote) Order {
	o := Order{Keys: keys}
	for _, v := range votes {
		if v.Order != nil {
			o.Sigs = append(o.Sigs, Signature{Admin: v.Admin, Sig: *v.Order})
		}
	}
	return o
}

// Order returns the removal order in a record's votes. It has no keys if the entry removes nobody.
func (r Record) Order() Order {
	if r.Entry.Header.Removes == (wire.Hash{}) {
		return Order{}
	}
	body, _ := r.Entry.Open() // an entry that cannot be read gives no keys
	return orderIn(newNode(r.Entry, body.Changes).Removes, r.Votes)
}

// LoggedOrders returns the removal orders that came with the votes on the newest
// accepted entries, down to a position. They let a device that is behind bar those keys
// before it has fetched anything. Older removals come first in a checkpoint.
func (l *Ledger) LoggedOrders(from uint64) (orders []Order) {
	for position := range l.newest(l.orderDepth(from)) {
		if position < from {
			break
		}
		n := l.acceptedNode(position)
		if n == nil || len(n.Removes) == 0 {
			continue
		}
		if o := orderIn(n.Removes, n.Votes); len(o.Sigs) > 0 {
			orders = append(orders, o)
		}
	}
	return orders
}
