package orders

import (
	"slices"

	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/timing"
)

// A digest is a sum, and each order adds a part of its own. So a peer's digest shows just which orders it lacks, in whatever
// order they reached it, unless it holds something that this device does not.

const (
	// Guesses is how many orders a repair sends, if the digest does not show which are missing.
	Guesses = 4
	// Any of the newest anyOf orders may be missing. Older ones are found only if all that follow them are missing too.
	anyOf = 6
	// mostLacks is how many digests' lacks are remembered.
	mostLacks = 64
)

// A lack is the orders by which another digest falls short of this device's, oldest first. It is exact if they are the whole difference.
type lack struct {
	orders []*order
	exact  bool
}

func (h *Held) lackOf(theirs datagram.Digest) lack {
	ours := h.Digest()
	l, known := h.lacks[theirs]
	if known {
		return l
	}
	if h.lacks == nil || len(h.lacks) == mostLacks {
		h.lacks = map[datagram.Digest]lack{}
	}
	if theirs != 0 {
		l = explain(h.orders, ours, theirs)
	}
	h.lacks[theirs] = l
	return l
}

func explain(orders []*order, ours, theirs datagram.Digest) lack {
	rest := ours
	for i := len(orders); i >= 0; i-- {
		if rest == theirs {
			return lack{slices.Clone(orders[i:]), true}
		}
		if i > 0 {
			rest = rest.Less(orders[i-1].part)
		}
	}
	return someOf(orders[max(0, len(orders)-anyOf):], ours, theirs)
}

// someOf tries every subset.
func someOf(orders []*order, ours, theirs datagram.Digest) lack {
	if len(orders) == 0 {
		return lack{exact: ours == theirs}
	}
	older, newest := orders[:len(orders)-1], orders[len(orders)-1]
	if l := someOf(older, ours, theirs); l.exact {
		return l
	}
	if l := someOf(older, ours.Less(newest.part), theirs); l.exact {
		return lack{append(l.orders, newest), true}
	}
	return lack{}
}

// mayLack reports whether a digest fails to show that its sender holds an order.
func (h *Held) mayLack(theirs datagram.Digest, o *order) bool {
	l := h.lackOf(theirs)
	return !l.exact || slices.Contains(l.orders, o)
}

// unseenIn returns the newest few orders that match, of those that a digest does not show. The newest comes first.
func (h *Held) unseenIn(theirs datagram.Digest, match func(*order) bool) (found []*order) {
	for _, o := range slices.Backward(h.orders) {
		if len(found) < Guesses && match(o) && h.mayLack(theirs, o) {
			found = append(found, o)
		}
	}
	return found
}

func isRising(o *order) bool { return o.rising }

// guess returns the orders that a peer may lack, if its digest does not show which. They are the recent ones:
// the newest first, and the rest in a new order each time, so that every one gets its turn.
func (h *Held) guess(theirs datagram.Digest) []*order {
	var orders []*order
	least := h.gap(theirs).Lead + 2
	for _, o := range slices.Backward(h.orders) {
		if len(orders) < least || h.ev.Now-o.at < timing.Recent {
			orders = append(orders, o)
		}
	}
	older := orders[1:]
	h.ev.Rand.Shuffle(len(older), func(i, j int) { older[i], older[j] = older[j], older[i] })
	return orders
}
