package chain

import (
	"qmesh/internal/base/wire"
)

// orderIn returns the order that the votes on an entry which removes keys add up to.
func orderIn(keys []wire.Key, votes []Vote) Order {
	o := Order{Keys: keys}
	for _, v := range votes {
		if v.Order != nil {
			o.Sigs = append(o.Sigs, Signature{Admin: v.Admin, Sig: *v.Order, Heard: v.Heard})
		}
	}
	return o
}

// Order returns the removal order in the votes that some judges gave a record. It has no keys if the entry removes nobody.
func (r Record) Order(judges *Mandate) Order {
	if r.Entry.Header.Removes == (wire.Hash{}) {
		return Order{}
	}
	body, _ := r.Entry.Open() // an entry that cannot be read gives no keys
	keys := newNode(r.Entry, body.Changes).Removes
	if voted := votedOrder(&r.Entry.Header, judges, keys, r.Votes); voted != nil {
		return voted[0]
	}
	return Order{}
}

// OrderIn is Record.Order for an accepted entry.
func (l *Ledger) OrderIn(r Record) Order {
	if h := &r.Entry.Header; h.Removes != (wire.Hash{}) && l.mandateOf(h.Admins) != nil {
		return r.Order(l.mandateOf(h.Admins))
	}
	return Order{}
}

// LoggedOrders returns the removal orders that came with the votes on the newest
// accepted entries, down to a position. They let a device that is behind bar those keys
// before it has fetched anything. Older removals come first in a checkpoint.
func (l *Ledger) LoggedOrders(from uint64) (orders []Order) {
	depth := l.orderDepth(from)
	if c := &l.lately; c.head != l.head.Hash || c.floor != l.state.Floor || c.depth < depth {
		*c = loggedOrders{head: l.head.Hash, floor: l.state.Floor, depth: depth}
		for position := range l.newest(depth) {
			r, _ := l.Record(position)
			if o := l.OrderIn(r); len(o.Sigs) > 0 {
				c.positions, c.orders = append(c.positions, position), append(c.orders, o)
			}
		}
	}
	for i, position := range l.lately.positions {
		if position >= from && l.head.Header.Position-position < depth {
			orders = append(orders, l.lately.orders[i])
		}
	}
	return orders
}

// loggedOrders keeps the orders in the newest entries, so that a peer cannot have them read again and again.
type loggedOrders struct {
	head         wire.Hash
	floor, depth uint64
	positions    []uint64 // newest first
	orders       []Order
}
