package chain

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
		o := Order{Keys: n.Removes}
		for _, v := range n.Votes {
			if v.Order != nil {
				o.Sigs = append(o.Sigs, Signature{Admin: v.Admin, Sig: *v.Order})
			}
		}
		if len(o.Sigs) > 0 {
			orders = append(orders, o)
		}
	}
	return orders
}
